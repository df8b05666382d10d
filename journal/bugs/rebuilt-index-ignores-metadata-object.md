# A rebuilt index omitted a snapshot with one copy of its metadata

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** A copy of a backup lacked both index files and the newest snapshot's file in `metadata/`. `verify` and `restore` used the
previous snapshot and exited 0.

**Cause.** A rebuild searched `objects/` only if `metadata/` was empty.

**Fix.** It searches both. The snapshots in `metadata/` decide the cluster ID, because release 1 could leave another cluster's metadata among the objects.

**Cost.** Each rebuild opens every object. Other runs do not, so they do not notice such a snapshot if an earlier rebuild omitted it; deleting
both index files lists it.

**Test.** `TestRebuiltIndexHasSnapshotWithEitherCopyOfItsMetadata`.
