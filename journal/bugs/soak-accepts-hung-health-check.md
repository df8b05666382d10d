# A soak passed while the canary's check hung

**Found by** an independent model's test.

**How it showed.** A canary had been healthy for longer than the soak, and then deadlocked. After `resume`, the tag moved although no check had passed since.

**Cause.** The robot published a sum of past healthy time, which changed only when a check ended.

**Fix.** A timer withdraws the result once the next one is 5 s late, and a gap of two intervals restarts the healthy time. Both limits grow by four times the shortest passed checks,
so that a check which is always slow can prove a soak. The registry already waits a soak and an interval, so the confirmed time lies after the soak's start.
A late check counts as failing only while it runs; otherwise a few robots with another reference's hung hook would stop a stage at any `--min-active-percent`.
An age in the answer was considered, but leaders and nodes of release 4 would ignore it.
The first version took the usual duration from earlier checks only; the model showed that one hung first check then widened the limit for the next.

**Cost.** A stage waits for a robot whose check is late, as during another reference's hook.

**Test.** `TestPublishedHealthProvesOnlyAnUninterruptedSoak`, `TestCheckThatIsAlwaysSlowerThanItsIntervalProvesASoak`.
