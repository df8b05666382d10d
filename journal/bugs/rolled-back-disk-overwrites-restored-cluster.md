# A disk from before a restore overwrote the restored cluster

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** After a restore and a push, all nodes restarted, one with its disk from before the restore. Both intact databases were replaced with the old one.

**Cause.** A restored cluster counts generations from the start, so the old log looked newest.

**Fix.** That of [the unmounted metadata](unmounted-metadata-overwrites-real.md).

**Cost.** The node with the old disk stays out until the operator empties it.

**Test.** `TestDiskOfAnotherHistoryNeitherReplacesNorIsReplaced`.
