# A bad sector stopped checks and collections

**Found by.** An independent model's test.

**How it showed.** With one unreadable sector on a one-node registry, `wisp fsck` printed no report, and every collection failed.

**Cause.** A disk error counted as an unreachable replica, also after its verification had failed.

**Fix.** Checks, collections and backups count such a replica as corrupt. The first attempt did that for all reads, and failed `TestTemporaryReadErrorLosesNoReplica`: the planner and OCI clients must not take a temporary error for a loss.

The second attempt accepted disk errors during a whole collection. An independent model's test showed that one temporary error then deleted a deleted version that a robot still ran,
because the collector tolerates the loss of such objects. Now the mark accepts none, and a repack that has accepted one keeps each pack with a marked object that it could not copy.

**Cost.** An unreadable manifest page of an image in use stops collections until it is readable, pushed again or unused: the files that it names are unknown. During a temporary error, a check or backup reports damage that the next one does not.

**Test.** `TestUnreadableOnlyReplicaIsDataLossOnlyWhereThatIsAccepted`, `TestTemporaryReadErrorCollectsNothingOfAnImageInUse`, `TestCollectionRemovesAnUnreadablePackThatNothingNeeds`.
