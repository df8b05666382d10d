# `rollout wait` reported a failure from before a retry

Found by an independent tester (a model), in the part "rollouts".

**How it showed.** `tag set REF REF` followed by `rollout wait` failed at once, although the retry passed.

**Cause.** A failure report counted whatever its sequence. It could also pause the next rollout of the same build.

**Fix.** A failure below the site's retry sequence counts as behind: see
[offline-robot-misses-retry](offline-robot-misses-retry.md).

**Cost.** None.

**Test.** `TestFailureCountsOnlyUntilItsVersionIsReleasedAgain`.
