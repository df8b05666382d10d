# Stopping the agent rejected a healthy version

**Found by** an independent tester (a model), whose part was rollouts.

**Symptom.** About one stop of the unit in 11 during `--on-activate` rejected the version. So did a pause of the agent beyond `--hook-timeout`.

**Cause.** systemd signals the hook too, and the agent could see its exit before its own signal. Timeouts counted the time for which the agent was stopped.

**Fix.** The agent and the launcher wait 1 s for their own signal before they record a failure, and their timeouts count only running time. `KillMode=mixed` was not set: daemons that a hook has started would get SIGKILL in place of SIGTERM.

**Cost.** A rollback after a failed hook begins 1 s later.

**Test.** `TestHookThatEndsBeforeItsAgentIsRepeated`, `TestPauseOfTheAgentIsNoHookTimeout`.
