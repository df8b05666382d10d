# A staged earlier version withdrew the tag's version

**Found by** an independent tester (a model), whose part was the fixes to activation and identity.

**Symptom.** After `rollout start` of a version that the tag had once named, a robot on which it failed kept running it.

**Cause.** [An earlier fix](rollback-reactivates-withdrawn-version.md) took every change to an earlier version for a rollback, and no change to a later one.

**Fix.** A change to a candidate withdraws nothing. A return from a candidate to the tag's unchanged version always withdraws the candidate.

**Cost.** None.

**Test.** `TestRecordListsTheVersionsWithdrawnFromItsSite`.
