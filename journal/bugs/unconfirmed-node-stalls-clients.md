# A node that got no confirmations held its clients

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** A node had Raft but no connection to the others' client ports. `tag get` through it took 21 to 39 s.

**Cause.** It waited for a [confirmation](damaged-condition-returns-stale-tag.md) in every request, and remembered no failure.

**Fix.** The [read probe](hung-log-stalls-clients.md) includes the confirmation, so such a node sends Wisp clients to another.

**Cost.** None.

**Test.** `TestMemberWithoutConfirmationsLeavesClientsToOthers`.
