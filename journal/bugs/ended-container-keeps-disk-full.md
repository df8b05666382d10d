# An ended container's files kept the disk full

**Found by** an independent tester (a model), testing robots.

**Symptom.** A container used every inode and exited. Its files were never deleted, and updates stalled.

**Cause.** The probe mount that tests whether an instance is in use needs an inode, and its failure kept the instance.

**Fix.** The kernel refuses a locked work directory before it writes, so a probe that fails for lack of space shows that the instance is unused.

**Cost.** None.

**Test.** `TestWritesThatUsedEveryInodeAreDiscarded`.
