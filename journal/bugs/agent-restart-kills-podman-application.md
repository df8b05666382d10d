# A restart of the agent stopped the application

**Found by** an independent tester (a model).

**Symptom.** `on_activate` ran `podman run --detach`. `systemctl restart wisp-agent` sent the application SIGTERM, and in 3 of 6 runs it stayed down while the robot was "up to date".

**Cause.** Every process that a hook left running was in the cgroup of the agent's unit. It also had that unit's CPU and I/O weights of 20.

**Fix.** Under systemd, each hook and health check runs through `systemd-run --scope`. If that fails before the script has begun, the script runs without it, so systemd cannot fail a version.
The unit also has `KillMode=process`, and `postinst` reloads it before the restart. That covers what the hooks of release 3 have left in the unit, and an agent whose user may not create scopes.

**Options.** `KillMode=process` alone keeps the low weights, and does not reach a robot that gets only the binary, by self-update.
Calling `StartTransientUnit` directly needs a D-Bus client in the robot's binary.

**Cost.** One `systemd-run` for each hook and each attempt of a health check. A process that a hook of release 3 has started stays in the agent's unit until the next activation replaces it.

**Regression.** A shutdown stops a scope at once, but the agent only after containerd. An independent tester (a model) found that the ended hook then rejected a healthy version.
Ordering the scope before the agent's unit would not cover a hook that calls `systemctl`, or a health check of an application that has been stopped. So no failure is stored while systemd is stopping.

**Tests.** `TestShutdownDuringAHookDoesNotFailTheVersion`, `TestDaemonOfAHookOutlivesTheAgentUnit`, `TestMaintainerScriptsControlServices`.
