# A removed node ignored SIGTERM

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** 40 s after `cluster remove`, the node neither exited nor could be added again.

**Cause.** etcd closes a removed member's database by itself. The next scrub panicked with etcd's lock held, its retry waited for that lock, and the stop waited for the scrub.

**Fix.** etcd's own stop ends the instance's lifetime and waits for its users before it closes the database. Later calls are refused.

**Cost.** None.

**Test.** `TestRemovedMemberDoesNotUseItsClosedDatabase`.
