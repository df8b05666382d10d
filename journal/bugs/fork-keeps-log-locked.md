# A node in a test process failed to open its new log

**Found by** a run of `internal/lab/runtimes` under load, which ended with `panic: failed to open WAL`. It is the probable cause of [an earlier silent exit](etcd-exits-tests-silently.md).

**Cause.** A node writes a log, closes it, and starts etcd on it. A child that a parallel test forked meanwhile kept the log's file lock until its exec.

**Fix.** `writeLog` holds `syscall.ForkLock`, so a fork waits for that write.

**Test.** `TestWrittenLogIsUnlockedWhileTheProcessForks` failed 5 of 5 runs without the fix.

**Elsewhere.** Such a child also kept a mount busy, which failed `TestRunWorksIfDataDirectoryCannotHoldLayers` once. Tests that read a mount now end it with `testenv.UnmountWhenIdle`.
