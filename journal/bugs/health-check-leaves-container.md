# A health check left its container running

**Found by** an independent tester (a model), who retested earlier defects.

**Symptom.** After the timeout of `--health-check "docker run ..."`, the rejected build kept running. The same held for podman and `ctr`.

**Cause.** A client only forwards SIGTERM, which a PID 1 without a handler ignores. SIGKILL then ended only the client.

**Fix.** The agent also kills the container of each `run` client that remains in the process group. No runtime records the client, so it takes the first container that was created after the client started, with its image and its command or ID. Killing every container that was created during the check was rejected: the application starts at that time too. SIGKILL follows after 12 s whatever `--hook-timeout` is.
If the agent is killed, the hook's watchdog starts the program again to do the same. Leaving that to the next agent was rejected: by then the client is gone, and the first match may be the application.
The watchdog survives the SIGTERM that systemd sends to the rest of the unit, but not a SIGKILL.

**Cost.** An application container with the same image and command, created between the client's start and its container, would be killed instead.

**Test.** `TestHealthCheckTimeoutKillsOnlyTheContainerOfTheCheck`, `TestContainerOfAHealthCheckEndsWithAKilledAgent`.
