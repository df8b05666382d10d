# Release 1 restored a snapshot of a later release

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** The restore exited 0. The cluster ignored the limits of tokens, and its nodes failed at their next start.

**Cause.** No restore checked the snapshot's format version.

**Fix.** The command and the nodes check it, against every node of the cluster. For releases 1 and 2, a snapshot of format 3 starts with a
cluster-local record, which their nodes refuse by its key, "this snapshot needs release 3 or later". Raising the backup's own format version
was rejected: it would also keep them from restoring the snapshot from before the upgrade, and an old command does not raise it. Snapshots
of format 2 have no such record, and release 1 cannot be changed.

**Cost.** The earlier releases refuse only after their upload.

**Test.** `TestRelease1RestoresOnlySnapshotsFromBeforeTheUpgrade`, `TestRestoreRefusesSnapshotThatANodeWouldMisread`.
