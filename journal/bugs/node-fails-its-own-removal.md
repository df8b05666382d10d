# A node failed its own removal

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** `cluster remove a`, sent only to a, failed after 35 s with no quorum.

**Cause.** The node waited for a read through its evicted member.

**Fix.** The stop of its own member ends the wait.

**Cost.** None.

**Test.** `TestNodeRemovesItself`.
