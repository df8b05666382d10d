# A disk budget deleted a paused download

**Found by** an independent tester (a model), whose part was the fixes of recovery and of the site engine.

**Symptom.** Robots with `--disk-budget` downloaded a rollout's candidate while they lacked the tag's own version. After a pause and a resume, 16 of 24 MB crossed twice.

**Cause.** Since 6c49b86, any change of the ready version made a cancelled download count as [abandoned](cancelled-downloads-ignore-limits.md), including the version that the pause selected.

**Fix.** The cancellation also records the version that a pause or rollback selected, and that version does not count.

**Cost.** Such a robot keeps a rolled-back download until the tag's next version, as the others do.

**Test.** `TestDiskBudgetKeepsAPausedDownloadOfARobotWithoutTheTagsVersion`.
