# A later rollback of a map needs disk space

**Found by.** An independent model's test.

**How it showed.** Ten minutes after a map had passed its check, the disk was full. `wisp rollout rollback` then left the withdrawn map published, and `wisp status` said why.

**Cause.** A version that has passed is its own fallback, so the previous copy expires.

**Fix.** None. Keeping that copy until a newer one needs its space was considered, but not built: the directory usually shares the store's filesystem, and a download cannot evict a copy.
A permanent second copy could thus stall every update. The store's collection would first have to delete copies. The manual now states the limit.

**Cost.** The operator has to free space for one copy.

**Test.** `TestKnownIssueRollbackByTheRegistryNeedsSpaceForACopy`.
