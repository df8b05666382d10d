# A robot that enrolled again could not return its revocations

**Found by** an independent model's test of [the limit on returned lists](removed-node-revokes-tokens.md), which caused it.

**How it showed.** After `force-quorum` and `cluster replace`, the only robot with a lost revocation started with a new site token. The revoked push token worked again.

**Cause.** `PatternsVersion` stood for the time of a robot's enrollment, but every enrollment raises it, and an agent enrolls before it renews.

**Fix.** The first enrollment of a key records that it has nothing to return. Later ones change nothing.

**Cost.** One more write in the first enrollment of a key, in a cluster that has lost writes. A robot whose own enrollment was lost, and that enrolls instead of renewing, still counts as new.

**Test.** `TestRobotThatEnrollsAgainReturnsTheListOfARemovedNode`.
