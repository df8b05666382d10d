# The summary counted fewer failures than the page

**Found by** an independent model's test.

**How it showed.** During a pause, `fleet status --summary` said 1 failed robot, and the page, the rows and `rollout status` said 3.

**Cause.** The summary and its metric counted only the latest reports.

**Fix.** All counts come from the [stored failures](../stored-failures.md).

**Cost.** `wisp_tag_robots_failed` stays above zero until the rollout ends.

**Test.** `TestLimitsResumptionsSoaksAndTheStatusAgreeWithTheFailureModel`.
