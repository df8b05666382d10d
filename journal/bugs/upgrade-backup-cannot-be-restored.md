# A snapshot from during an upgrade could not be restored

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** A node of release 1 answered `backup create`. `verify` passed, but every restore failed at `pack-history/id`.

**Cause.** A node exports every table that it does not know as cluster-local, and the restore refused such a record.

**Fix.** The restore skips cluster-local records, which also opens existing snapshots. `verify` applies the same checks of the records as
`restore`.

**Cost.** None.

**Test.** `TestRestoreSkipsClusterLocalRecords`.
