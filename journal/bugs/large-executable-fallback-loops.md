# The fallback for a large executable looped forever

**Found by** an independent tester (a model), part: content.

**How it showed.** The job for a 400 MB executable fell back to zstd, after two node failures or without space for temporary files. Nodes then spun on
a core, and the robot never got the update.

**Cause.** A job above the memory budget runs alone, so `acquireWorker` limits its reservation to the budget. `tryGrow` did not. It refused the encoder's
request although no other job ran, and the job returned to the queue at once.

**Fix.** `tryGrow` applies the same limit. The retries need no count: each one starts with the reservation that the previous attempt lacked, and that cannot exceed the budget.
That did not hold for the last tier, which started with its first estimate each time, so its estimate is raised too.

**Cost.** None.

**Test.** `TestPlainJobMayReserveMoreThanTheBudget`.
