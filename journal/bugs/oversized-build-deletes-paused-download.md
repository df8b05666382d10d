# A build that could not fit deleted a paused download

**Found by** an independent tester (a model), whose part was the fixes of the site engine.

**Symptom.** After an oversized build of another tag, 13 MB of a paused rollout crossed again.

**Cause.** Any shortage of disk space deleted all cancelled plans, even if that could not end it.

**Fix.** The store states how many bytes are missing. Cancelled plans are deleted only if they cover that, oldest first, and only as many as needed.

**Cost.** None.

**Test.** `TestCancelledDownloadOutlivesABuildThatCannotFit` checks the behavior on one robot, but also passes without the fix, with a compressible build too.
Only the tester's reproduction, with three robots on ext4, showed the bug and its fix.
