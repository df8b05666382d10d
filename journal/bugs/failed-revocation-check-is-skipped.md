# A failed check for revocations was not repeated

**Found by.** An independent tester (a model), in the part "site", by reading.

**How it showed.** In virtual time, one of five followers failed to reach the registry, and next tried five days later. At a site whose uplink is often down,
a [revoked leader](revoked-leader-withholds-revocation.md) could stay for several days instead of one.

**Cause.** An attempt counted as a check.

**Fix.** A check stays due, and is repeated every hour, until the registry has answered it.

The same lead noted that `lease/check` reads the revocations before it syncs its mirror. That is no bug: the mirror has only leases, and authentication has
already synced the tokens. `TestCheckReturnsTheRevocationsThatAFollowerLacks` no longer syncs them itself.

**Cost.** One connection attempt an hour for a follower that cannot reach the registry.

**Test.** `TestFollowerRepeatsARevocationCheckUnlessItIsRefused`.
