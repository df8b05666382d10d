# Cancelled downloads ignored --min-free

**Found by** an independent tester (a model), whose part was the fixes of the site engine.

**Symptom.** 47 MB of segments stayed on a disk that was below `--min-free`.

**Cause.** Only a failed update deleted the plans that a robot keeps.

**Fix.** Below a configured `--min-free`, the agent deletes them, oldest first. `wisp prune --downloads` deletes all. A plain `wisp prune` leaves them, because an operator may prune to make room for an interrupted pull. A robot records each update that a move of its tag has cancelled. Once another version of that tag is ready, a configured `--disk-budget` applies to it. A paused or interrupted download never qualifies.

**Cost.** A paused download crosses the uplink again if every robot is below that limit.

**Test.** `TestCancelledDownloadBlocksNoSmallUpdateAndRespectsMinFree`, `TestPruneRemovesCancelledDownloadsOnRequest`, `TestDiskBudgetDeletesOnlyAbandonedDownloads`.

A robot that only copied the download has no such record, and [learns of it from a peer](replicas-ignore-disk-budget.md).

**Failed attempt.** cfd4af9 applied an explicit `--disk-budget` to cancelled downloads. An independent tester (a model) of the site engine showed that it also deleted
interrupted ones: a killed `wisp pull` repeated 9.9 of 16 MB. That is worse than this bug, so the change was reverted.
