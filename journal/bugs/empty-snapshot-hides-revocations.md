# A snapshot of an emptied cluster hid the others

**Found by.** An independent tester (a model), in the part "leads".

**How it showed.** A scheduled backup ran after all nodes had started with empty disks. The default restore restored nothing, and one of an
older snapshot readmitted a revoked token.

**Cause.** `create` compared only the cluster ID, and the restore took revocations only from the newest snapshot.

**Fix.** A restore merges the revocations of all snapshots. `create` refuses a cluster that shares no token record, by ID and creation time,
with any snapshot: the first admin token is never deleted, and a restore copies it. A history ID was not used, because existing snapshots
lack one. By the same comparison, `verify` and `restore` need `--snapshot` if the latest snapshot does not continue the first.

**Cost.** A restore reads the metadata of every snapshot. Two first starts with one configuration in the same wall-clock second are not
distinguished.

**Test.** `TestSnapshotOfEmptiedClusterHidesNoOther`, `TestRestoreKeepsRevocationsThatTheLatestSnapshotLacks`.
