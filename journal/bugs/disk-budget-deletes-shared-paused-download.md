# A disk budget deletes a paused download that another tag has abandoned (open)

**Found by** an independent tester (a model).

**Symptom.** A robot with `--disk-budget` downloaded one build for two tags. One tag's rollout was paused, and the other tag got its next build. After the resume, 14.7 of 24 MB crossed twice.

**Cause.** A manifest has one cancellation record, so the second tag's replaces the first's. [A download of release 2](replicas-ignore-disk-budget.md) has none, with the same effect.

**Open.** No fix was attempted. It needs a record for each tag, and a deletion only once all of them have abandoned the build.

**Test.** `TestKnownIssueDiskBudgetDeletesAPausedDownloadThatAnotherTagAbandons`.
