# A rollout back to an earlier version withdrew nothing

**Found by** an independent model's test.

**How it showed.** After v1, v2 and v3, a completed rollout of v2 failed on a robot, which returned to v3.

**Cause.** Completions were exempt from the rule for moves.

**Fix.** The exemption is removed, so a completion withdraws what `tag set` does.

**Cost.** None.

**Test.** `TestCompletedRolloutOfAnEarlierVersionWithdrawsTheLaterOnes`, and the models of the package, which had the same exemption.
