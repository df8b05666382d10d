# A stage without robots stalled without a reason

**Found by** an independent model's test.

**How it showed.** The only canary was replaced and removed. The stage stayed at 0 of 0 healthy robots.

**Cause.** Only existing robots gave reasons.

**Fix.** The status and `rollout wait` name the cause and `rollout expand`. A pause was rejected: `expand` needs a resumption first, and the registry would pause again at once.

**Cost.** The stage still waits for an operator, and sends no event.

**Test.** `TestStageWithoutARobotNamesTheRemedy`.
