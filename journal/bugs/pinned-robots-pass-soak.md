# Pinned robots proved the soak of a stage that did not select them

**Found by** an independent model's test.

**How it showed.** Two lab robots were pinned to the candidate, and the only selected robot was off. The tag moved with 2 of 3 healthy.

**Cause.** Every robot whose version equalled the candidate counted.

**Fix.** During a rollout, only selected robots count, in the soak, the status and `wait`.

**Cost.** None.

**Test.** `TestLimitsResumptionsSoaksAndTheStatusAgreeWithTheFailureModel`.
