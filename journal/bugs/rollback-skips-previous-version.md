# A rollback skipped the previous version

Found by an independent tester (a model), in the part "rollouts".

**How it showed.** A tag had named v1 to v5, and an old job pushed v2 again. `rollout rollback` selected v1.

**Cause.** Every return to an earlier version was taken for a rollback of all versions after it.

**Fix.** The history marks pushes, `tag set` and completed rollouts, and a rollback undoes the latest of them. It refuses if that
would select a version which a rollback has withdrawn.

**Cost.** A new field. Events of earlier releases do not say which command made them, so their returns to an earlier version still
count as rollbacks; the opposite reading would release withdrawn versions.

**Later.** That rollback released v5, which the push had withdrawn. It is [now refused](../tag-log.md#rollbacks), and still never selects v1.

**Test.** `TestRollbackUndoesTheLatestMoveThatWasNoRollback`.
