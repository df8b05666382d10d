# A node with a hung disk held its clients

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** With one node's filesystem frozen, commands took 17 to 72 s.

**Cause.** The node hung in its write-ahead log and applied nothing, so it took no sample of its disk, and still believed in its leader.

**Fix.** Each node probes itself with a linearizable read twice a second, and with a write to its disk every 5 s (`cluster/stall.go`). It refuses Wisp clients while a probe is 2 s overdue, unless another node is
stalled too. After 10 s it gives no reports, because a recovery would wait for its fence.

**Cost.** One small sync every 5 s on an idle node.

**Test.** `TestHungMemberLeavesClientsAndChecksToOthers`.
