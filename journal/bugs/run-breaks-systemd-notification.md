# `wisp run` broke systemd's notifications

**Found by** an independent tester (a model).

**Symptom.** With `NOTIFY_SOCKET` set, the unit's main process became an unrelated one, which `systemctl stop` ended. Watchdog messages were lost, and no signal reached the application before `READY=1`.

**Cause.** runc inherited the variable. `runc start` then waits for `READY=1`, sends a `MAINPID` of the supervisor's PID namespace, and exits.

**Fix.** `wisp run` removes systemd's variables from its environment, and implements both protocols itself. It relays a fixed list of assignments from a socket in the instance directory,
and passes the descriptors of `LISTEN_FDS` with `--preserve-fds`.

**Option.** A bind mount of systemd's own socket needs `NotifyAccess=all`, fails for an abstract socket, and lets the application send a `MAINPID` of its own namespace: the same bug again.

**Tests.** `TestRunRelaysNotificationsAsTheMainProcess`, `TestRunForwardsSignalsBeforeAnyNotification`, `TestRunPassesTheDescriptorsOfSocketActivation`.
