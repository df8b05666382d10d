# Lost nodes of release 3 blocked each other's replacement

**Found by** an independent model's test.

**How it showed.** An upgrade had reached one of three nodes when the other two were lost. After `force-quorum`, `cluster replace` refused each of them because the other "runs release 3".

**Cause.** The check read the recorded release of every node, also of those that the forced quorum had left out.

**Fix.** After a forced quorum, it skips nodes without a Raft member.

**Cost.** If such a node returns with release 3, it accepts the replaced machine until it is upgraded. A remaining node of release 3 must still be upgraded first, because it lacks the route.

**Test.** `TestLostNodesOfRelease3CanBeReplacedAfterAForcedQuorum`.
