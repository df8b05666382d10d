# Cancelled downloads ignored --min-free

**Found by** an independent tester (a model), whose part was the fixes of the site engine.

**Symptom.** 47 MB of segments stayed on a disk that was below `--min-free`.

**Cause.** Only a failed update deleted the plans that a robot keeps.

**Fix.** Below a configured `--min-free`, the agent deletes them, oldest first. It does the same above a configured `--disk-budget`, while the site is idle, and `wisp prune --downloads` deletes all. The default limits and a plain `wisp prune` leave them: a default budget would restart a paused download of more than 4 GiB, and an operator who prunes to make room for an interrupted pull would lose its bytes.

**Cost.** A paused download crosses the uplink again if every robot exceeds such a limit.

**Test.** `TestCancelledDownloadBlocksNoSmallUpdateAndRespectsMinFree`, `TestConfiguredDiskBudgetLimitsCancelledDownloads`, `TestPruneRemovesCancelledDownloadsOnRequest`.
