# Cancelled downloads ignored --min-free

**Found by** an independent tester (a model), whose part was the fixes of the site engine.

**Symptom.** 47 MB of segments stayed on a disk that was below `--min-free`.

**Cause.** Only a failed update deleted the plans that a robot keeps.

**Fix.** Below a configured `--min-free`, the agent deletes them, oldest first. Still open: `wisp prune`, `--disk-budget`, the default margin and `wisp status` ignore them.

**Cost.** A paused download crosses the uplink again if every robot is below that limit.

**Test.** `TestCancelledDownloadBlocksNoSmallUpdateAndRespectsMinFree`.
