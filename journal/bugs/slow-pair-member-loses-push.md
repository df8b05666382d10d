# A withheld log hid its pair

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** A slow node of a former pair left the recovery to the others, which acknowledged a push. One rolled-back disk then revived the pair, without the push.

**Cause.** The [handover](slow-disk-blocks-recovery.md) reported an intact disk as empty, so nobody required the end of its pair. It used up the one tolerated disk fault without being one.

**Fix.** The node ends its pair before it withholds the log, and reports the position that the starting log must reach.

**Cost.** None.

**Test.** `TestHandedOverLogToleratesARolledBackDisk`.
