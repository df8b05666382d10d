# A fatal error of etcd ended a test process without a message

**Found by** a developer (a model), by reading, after one run of `internal/lab/runtimes` under load had ended without output. Its probable cause was [a locked log](fork-keeps-log-locked.md).

**Cause.** Without `HandleFatalError`, which only `wisp registry serve` sets, a fatal log entry exited the process while the message was in the test's buffer.

**Fix.** Such an entry panics with its message. It costs nothing.

**Test.** `TestFatalEtcdLogEntryPanicsWithItsMessage`.
