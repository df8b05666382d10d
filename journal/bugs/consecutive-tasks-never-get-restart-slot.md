# A robot with consecutive tasks never requested its slot

**Found by.** An independent model's test.

**How it showed.** With `--max-concurrent 1` and a free slot, 23 tasks ended without an update.

**Cause.** A first attempt assumes that all robots with lower names wait, and each task made the next attempt a first one again.

**Fix.** That assumption and the timeout of the queue last until a slot is granted. Only the state that peers see ends with a task.

**Cost.** The first gap between two tasks is still unused.

**Test.** `TestRobotWithConsecutiveTasksGetsAFreeSlotAfterOneTask`.
