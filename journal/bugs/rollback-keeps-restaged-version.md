# A rollback did not withdraw a restaged version

**Found by** an independent tester (a model), in the part "rollouts".

**Symptom.** v2 was rolled back, staged again at one site, and replaced there by v3. After the next rollback, a robot whose hook failed returned to v2.

**Cause.** A rollback passed no version that the tag had named, and the second rollout had ended the withdrawal of v2 at that site.

**Fix.** A candidate that the tag has named before gets a second rank at its site, and so does a pin of a withdrawn version. Every move back passes such a rank.

**Cost.** An earlier version of the tag that was staged and then replaced is withdrawn by the rollback too, like any other replaced candidate.

**Test.** `TestRecordListsTheVersionsWithdrawnFromItsSite`, `TestStateAgreesWithTheModelForRandomHistories`.
