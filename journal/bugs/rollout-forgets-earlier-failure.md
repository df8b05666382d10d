# A pin erased a failure from its rollout

**Found by** an independent model's test.

**How it showed.** With `--max-failures 1`, a failed robot was pinned to the stable version, and a second one failed. The count was 1, and the tag moved.

**Cause.** Failures were derived from the latest reports, and stored only at a pause.

**Fix.** See [stored failures](../stored-failures.md). A failed robot also stays in the soak's denominator after its selection ends.

**Cost.** One record for each failed robot and version. After pinning a failed robot, a stage needs a lower `--min-active-percent`.

**Test.** `TestLimitsResumptionsSoaksAndTheStatusAgreeWithTheFailureModel`.
