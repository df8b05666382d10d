# A rollout reused a lost sequence

Found by an independent tester (a model), in the part "leads".

**How it showed.** After all disks had returned to an older copy, a rollout signed a sequence a second time, and a robot refused
it.

**Cause.** Only pushes and `tag set` applied the counter floor.

**Fix.** One function allocates all sequences: see [rollback-tags-deleted-version](rollback-tags-deleted-version.md).

**Cost.** One read for each rollout change.

**Test.** `TestEveryRolloutChangeExceedsTheCounterFloor`.
