# A former node of a pair that could not join blocked the recovery

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** After a shutdown of one node after another, all three started, one with a full disk or without Raft connectivity. The other two never served.

**Cause.** A generation waited until every node whose log named a pair was its voter, so that the pair could not recover without its commits. The [pair before a stop](large-database-prevents-pair.md) made such logs common.

**Fix.** It suffices that the node has installed the new log, or has stored an empty marker with which it refuses every fence of a pair. Both hold in the bounded model.

**Cost.** One sync before such a join.

**Test.** `TestFormerPairMemberThatCannotJoinDoesNotBlockRecovery`.
