# The hook of a killed agent ran under the update lock

**Found by** an independent tester (a model), whose part was rollouts.

**Symptom.** After SIGKILL of the agent, `wisp lock` was granted while `--on-activate` still ran.

**Cause.** Only the agent held the lock, and nothing ended the hook.

**Fix.** A shell process shares the lock and reads a pipe from the agent. At the end of that pipe it terminates the hook's process group, and exits once that is empty.

**Cost.** One more process for each hook and each attempt of a health check.

**Test.** `TestUpdateLockWaitsForTheHookOfAKilledAgent`.
