# A bad sector stopped checks and collections

**Found by.** An independent model's test.

**How it showed.** With one unreadable sector on a one-node registry, `wisp fsck` printed no report, and every collection failed.

**Cause.** A disk error counted as an unreachable replica, also after its verification had failed.

**Fix.** Checks, collections and backups count such a replica as corrupt. The first attempt did that for all reads, and failed `TestTemporaryReadErrorLosesNoReplica`: the planner and OCI clients must not take a temporary error for a loss.

**Cost.** During a temporary error, a check or backup reports damage that the next one does not.

**Test.** `TestUnreadableOnlyReplicaIsDataLossOnlyWhereThatIsAccepted`.
