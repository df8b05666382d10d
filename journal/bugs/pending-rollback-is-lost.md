# An earlier release lost a pending rollback

**Found by** an independent model's test of the failed fix of old-lock-mixes-image-and-directory.

**How it showed.** A rollback waited for the update lock. An agent of release 4 with manual activation took over, and stayed on the failed build.
After that release's `wisp pull` without an agent, the current agent ran the failed build's hook again.

**Cause.** The substitute pointer had no fallback. The pull changed it as `wisp activate` does, and was read as that request, which ends a rejection.

**Fix.** The state files have the real pointer again.

**Cost.** old-lock-mixes-image-and-directory is partly open again.

**Test.** `TestPendingRollbackIsStoredForAnEarlierRelease`, `TestPullOfRelease4DoesNotRetryAnImageWhoseRollbackWaits`.
