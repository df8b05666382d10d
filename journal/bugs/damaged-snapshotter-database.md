# A damaged database stopped the agent

**Found by** an independent tester (a model), testing robots.

**Symptom.** With one zeroed block in `containerd/metadata.db`, the agent panicked at every start. Without the file, it could register no image.

**Cause.** The file had no check and no copy, and a new database reused the names of existing directories.

**Fix.** A copy with a checksum follows each change. At its start the agent restores it, unless the database is readable and newer. Starting anew was rejected as the only
remedy, because every container would lose its writes. It remains for the loss of both files; the unlisted directories are then moved to `containerd/lost/`.

**Cost.** One small synced write for each snapshot that is created or removed.

**Test.** `TestContainerSurvivesDamageToTheSnapshotterFiles`.
