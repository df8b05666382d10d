# A rollback gave robots an artifact

Found by an independent tester (a model), in the part "clients".

**How it showed.** A tag's first version was an artifact and its second an image. `rollout rollback` succeeded, and pulls failed.

**Cause.** Only the source of a rollout change was checked, and a rollback has none.

**Fix.** Every version that a change adds passes the same checks: see
[rollback-tags-deleted-version](rollback-tags-deleted-version.md).

**Cost.** None.

**Test.** `TestRollbackRefusesAnArtifact`.
