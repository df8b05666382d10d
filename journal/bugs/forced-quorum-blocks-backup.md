# A forced quorum blocked backups and checks

**Found by.** An independent model's test.

**How it showed.** After `force-quorum` on a node that lacked a pack, both failed until the lost nodes were replaced.

**Cause.** A replica on an unreachable node counted as possibly intact.

**Fix.** Each node records the epoch in which it starts. Backups and checks count the replicas of an unreachable node as lost if it has not recorded the latest forced one. Collections still wait.

**Cost.** One record for each node. Nodes of releases 3 and 4 write none, so they never count as lost.

**Test.** `TestCheckAndBackupContinueWithoutTheNodesThatAForcedQuorumHasLeftOut`.
