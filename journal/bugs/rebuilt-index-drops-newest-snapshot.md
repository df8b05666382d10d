# A rebuilt index dropped the newest snapshot

**Found by.** An independent tester (a model), in the part "leads".

**How it showed.** A backup lacked both index files and one object. `verify` and `restore` used an older snapshot and exited 0.

**Cause.** The rebuild took every snapshot with an absent object for an interrupted run.

**Fix.** Every snapshot with readable metadata is listed, so its damage is named. They are ordered by counter floor, uptime and number of
changes, because a copy of the directory has other modification times. `verify` and `restore` warn about metadata that an index omits.

**Cost.** A rebuilt index of a backup of release 1 may list an interrupted run. It is reported as damaged, and `--snapshot` selects another.

**Test.** `TestRebuiltIndexHasIncompleteSnapshotsInOrder`.
