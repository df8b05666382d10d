# A removed leader was never evicted

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** `cluster remove` of the Raft leader sometimes failed, and that node stayed the leader.

**Cause.** It needed a [confirmation](damaged-condition-returns-stale-tag.md) to see its own removal, and the others already refused it.

**Fix.** A removed node is accepted while it is a Raft member.

**Cost.** None.

**Test.** `TestRemovedNodeIsAcceptedUntilItsEviction`.
