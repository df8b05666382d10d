# A build in a crash loop was promoted

**Found by** an independent model's test.

**How it showed.** With 28 of 58 checks failed, never three in a row, the tag moved after about four soaks. With strict alternation, the rollout neither advanced nor failed.

**Cause.** Healthy time summed all intervals between two passes, and each pass reset the count of failures.

**Fix.** A failed check restarts the healthy time. During a rollout with stages, only a whole healthy soak resets the count, so a robot either proves a soak or fails.
The record has the soak of one stage for that. The sum of all soaks, which it had before, would fail robots that pass each stage.

**Cost.** One flaky check delays a stage by up to a soak, and three within one fail the robot. A few bytes in a soaking site's record.

**Test.** `TestCrashLoopDuringASoakRevertsTheRobot`, `TestPublishedHealthProvesOnlyAnUninterruptedSoak`.
