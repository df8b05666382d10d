# A new database was reported as damaged

**Found by** a run of `.ci/run`.

**How it showed.** `TestIntactDatabasePassesVerificationUnderLoad` failed once, just after a first start, with `setting storageVersion has the invalid value ""`.

**Cause.** etcd's schema migration adds that key with an empty value, and then sets the version. The verification accepted only a version.

**Fix.** An empty storage version is valid. etcd reads it as an absent one: in v3.7.5, `schema.UnsafeReadStorageVersion` returns nil for a value that it cannot parse.

**Cost.** None.

**Test.** `TestOnlyTheStorageVersionMayBeEmpty`. It does not reproduce the race.
