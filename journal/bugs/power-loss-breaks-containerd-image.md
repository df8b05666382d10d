# A power loss broke containerd's image for good

**Found by** an independent tester (a model), testing robots.

**Symptom.** After a power loss in the seconds after an update, every start failed with `blob not found`, and nothing repaired it.

**Cause.** containerd syncs its database, but not the rename of a blob. The agent's check read only a label and the snapshot.

**Fix.** The agent syncs the filesystem of containerd's blobs before it moves a record. Each check reads the three blobs, and rewrites a lost or corrupt one, which
also repairs robots that are already affected. Deleting a blob leaves its file for the next write to reuse, so the agent runs containerd's collector in between.

The overlay snapshotter has the same gap for a new snapshot's directories, so that a container could not start again, and for the files of ordinary layers.
Both are synced, and a container's lost directories are created again.

**Cost.** One `syncfs` for each registration and ordinary layer, two `fsync` calls for each container, and three small reads for each image and second.

**Test.** `TestContainerdRecordIsNotDurableBeforeItsBlobs`, `TestLostOrCorruptContainerdBlobsAreRewritten`, `TestContainerSurvivesDamageToTheSnapshotterFiles`.
