# Old sequences were served after a forced quorum

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** While `force-quorum` ran, a client read sequence 1 after it had seen 3. After a crash, the sequence stayed 1.

**Cause.** Only the command's handler advanced the sequences, while the node was already serving, and nothing recorded that it was unfinished.

**Fix.** Every node calls `BeginEpoch` before it opens its services. It records a floor for the epoch (see [the returning pair](returning-pair-undoes-forced-quorum.md)), advances the tags and records the end, so any node
finishes an interrupted run. A store is bound to one epoch, so services that were already open answer nothing until they are opened again.

**Cost.** After an override, nodes answer only once all tags are advanced. A cluster that an earlier release forced has no such record, so its tags are advanced once more at the upgrade, which repairs an interrupted run.

**Test.** `TestForcedNodeServesOnlyAdvancedSequences`, `TestRunningNodeAdvancesSequencesOncePerForcedQuorum`.
