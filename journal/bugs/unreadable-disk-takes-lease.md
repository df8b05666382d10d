# A robot with failing reads led briefly

**Found by** the `robot-damage` fault schedule, with seed 50304.

**Symptom.** A restarted robot whose disk failed reads took the lease, requested a window and yielded, so that window crossed twice.

**Cause.** A robot noticed failing reads only when it read a stored segment. Without one it seemed healthy, and any robot did again after 30 s.

**Fix.** The agent writes and reads a file among its segments when it starts, and before it ends a read failure. Reads that begin to fail later are a failure of the leader, which may cost a window.

**Cost.** One small unsynced write at each start.

**Test.** `TestFailingReadsAreDetectedWithoutAStoredSegment`.
