# No start after a filesystem error

**Found by** an independent tester (a model), testing robots.

**Symptom.** After ext4 had become read-only through `errors=remount-ro`, `wisp run` and `wisp mount` failed with `read-only file system`.

**Cause.** A start chose between the disk and memory by `statfs`, which on Linux 7.3 does not show that state.

**Fix.** A start whose write to the disk fails is repeated in memory, unless the container may have run.

**Cost.** None.

**Test.** `TestStartWorksAfterFilesystemError`.
