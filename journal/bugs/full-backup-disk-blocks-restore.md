# A full backup disk blocked the restore

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** `backup create` had filled the disk. A restore of an intact snapshot failed with "no space left on device".

**Cause.** Recording the restore replaces the index through a new file.

**Fix.** On a full disk, the restore first deletes the index's copy, and writes it again afterwards. Unlike a reserve file, this works for
disks that are already full.

**Cost.** The index has one copy for a moment.

**Test.** `TestSnapshotIsRestoredFromAFullDisk`.
