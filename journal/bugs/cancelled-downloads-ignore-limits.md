# Cancelled downloads ignored --min-free

**Found by** an independent tester (a model), whose part was the fixes of the site engine.

**Symptom.** 47 MB of segments stayed on a disk that was below `--min-free`.

**Cause.** Only a failed update deleted the plans that a robot keeps.

**Fix.** Below a configured `--min-free`, the agent deletes them, oldest first. Still open: `wisp prune`, `--disk-budget`, the default margin and `wisp status` ignore them.

**Cost.** A paused download crosses the uplink again if every robot is below that limit.

**Test.** `TestCancelledDownloadBlocksNoSmallUpdateAndRespectsMinFree`.

**Failed attempt.** cfd4af9 applied an explicit `--disk-budget` to cancelled downloads. An independent tester (a model) of the site engine showed that it also deleted
interrupted ones: a killed `wisp pull` repeated 9.9 of 16 MB. That is worse than this bug, so the change was reverted.
