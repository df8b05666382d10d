# A full disk blocked a rollback with containerd

**Found by** an independent tester (a model), testing robots.

**Symptom.** A version filled the disk and failed its check. It kept running, because the hook that would have replaced it waited for a registration.

**Cause.** The fallback had no snapshot in containerd, and creating one needs space. So did a stamp file at each mount.

**Fix.** The fallback keeps a record, so a rollback only points a name to it. The stamp is kept in memory.

**Cost.** The first start after a restart of the agent mounts its image again.

**Test.** `TestContainerdRollbackCreatesNoSnapshot`.
