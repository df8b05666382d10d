# force-quorum hung during an unfinished restore

**Found by** an independent tester (a model), whose part was the operator's tools.

**Symptom.** The command gave no output, although the quorum had formed.

**Cause.** It repeated the advance of the counters, which the restore refuses.

**Fix.** [`BeginEpoch`](forced-quorum-reuses-sequences.md) leaves that to the restore.

**Cost.** None.

**Test.** `TestForcedQuorumEndsDuringAnUnfinishedRestore`.
