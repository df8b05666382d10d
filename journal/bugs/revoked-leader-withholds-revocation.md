# A revoked leader could withhold its revocation forever

**Found by** a review of the documented limits.

**Symptom.** In a test of the state machine, a follower did not contact the registry in 30 days. A revoked leader with modified software could have kept its site from every update.

**Cause.** Revocations reached a site only through its leader, and a lease has no expiry.

**Fix.** Each of N followers asks the registry every N days, first after a random part of that time, and the answer has the key changes and revocations that it lacks. It relays them, and the site refuses the leader. Some delay is [inherent](../inherent-limits.md#the-state-of-a-silent-site-is-unknown).

**Cost.** About one TLS handshake for each site and day. `lease/check` has optional fields, which release 2 ignores.

**Test.** `TestFollowersAskTheRegistryForRevocationsDaily`, `TestCheckReturnsTheRevocationsThatAFollowerLacks`.

**Still open.** The delay (`TestKnownIssueFollowerKeepsARevokedLeaderThatWithholdsItsRevocation`). To a follower, a leader that withholds messages looks like one
that has received none. Only periodic uplink traffic separates them, so a shorter interval trades bytes for delay and never removes it.
