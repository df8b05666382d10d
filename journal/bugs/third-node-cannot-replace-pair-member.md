# The third node cannot replace a node of a pair

**Found by** an independent tester (a model), whose part was known issues.

**Symptom.** Nodes a and b formed a pair while c was cut off. Then b died and c returned, and two healthy nodes of three had no quorum.

**Cause.** Only the two nodes of a pair may recover from its generation.

**Fix.** None. Suppose that a and c commit a write. Then c goes down, b returns, and a's disk is rolled back to the time of the pair: one node is down and one disk is old, which the registry must tolerate.
Nodes a and b see exactly what they see at an ordinary restart of their pair, so they must serve, and the write is lost. A registry can let a pair restart, or let the third node replace one of the two, but not both.
The model's scenario `pair-with-outsider-3` allows the replacement only beside a node that has kept running, and loses a write in 13 steps (`-table-bits 26`).
Reads alone would be safe on a node that has run throughout, but a site's pull also writes metadata; that was not built. The remedy is to start the missing node, or `force-quorum` on the remaining node of the pair, which holds every write.

**Cost.** None.

**Test.** `TestExcludedNodeDoesNotRecoverWithAnOldDisk` and `TestPairEndsWhenTheThirdNodeJoins` cover the safe side.
