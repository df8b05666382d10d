# The engines' tags moved while a task held the update lock

**Found by** an independent model's test.

**How it showed.** The second of two consecutive tasks started the old version and, 3 s later, the new one: in 7 of 10 updates with containerd, and in all with Docker after an agent restart.

**Cause.** The lock guarded only the store's pointer. The runtimes followed that pointer later, without the lock.

**Fix.** A name gets other content only under the exclusive lock, and otherwise stays until that is free. A repair, a first name and the removal of a corrupt or unsigned one need no lock.
A move shares the lock with the supervisor of its process by a count, because a hook waits for moves while the supervisor has the lock, and the supervisor may release it during one.

**Cost.** A task that takes the lock before the move runs the previous version throughout, while `wisp run` has the new one. An engine that hangs within a move keeps tasks waiting until it answers, for at most 10 minutes.

**Test.** The rows `locked` of `TestStartDecision`, and `TestNameMovesShareTheExclusiveLockAndExcludeApplications`.
