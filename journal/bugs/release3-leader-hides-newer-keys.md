# A leader of release 3 hid a follower's newer keys

**Found by.** An independent model's test; another one proposed the fix.

**How it showed.** After a restore with outdated keys, `wisp keys rotate` succeeded, and a site whose follower had a later change got no further release.

**Cause.** The follower counted as connected once its leader had reported it, although that leader reports no relayed change.

**Fix.** A robot without a reported feature level counts as awaited, unless it is alone at its site.

**Cost.** After a restore or forced quorum, a key change needs `--accept-outdated-keys` until such sites are upgraded.

**Test.** `TestRotationAfterARestoreWaitsForASiteWithALeaderOfRelease3`.
