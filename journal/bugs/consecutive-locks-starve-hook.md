# Consecutive tasks starved the activation hook

**Found by** an independent tester (a model), whose part was rollouts.

**Symptom.** An application ran one `wisp lock` after another. A version became active between two tasks, and got neither its hook nor its health check. Status did not name the lock.

**Cause.** The agent tried the lock once a second, and had to hit a gap of milliseconds twice.

**Fix.** The agent blocks in `flock` while a step needs the lock, and keeps it from the change of the active image until the hook has ended. A step that cannot begin stores its reason. `wisp activate` tells the agent's hold from an application's, which it had reported as a lock that nobody held.

**Cost.** A task that follows an update waits for the hook, and up to 5 s for a container runtime. A gap shorter than a thread's wake-up can be missed; the next one is then used.

**Test.** `TestHookRunsBetweenConsecutiveLocks`, `TestRunningHookIsNotReportedAsAnApplication`.
