# A rollback did not withdraw a restaged version

**Found by** an independent tester (a model), in the part "rollouts".

**Symptom.** v2 was rolled back, staged again at one site, and replaced there by v3. After the next rollback, a robot whose hook failed returned to v2.

**Cause.** A rollback passed no version that the tag had named, and the second rollout had ended the withdrawal of v2 at that site.

**Fix.** A candidate that the tag has named before gets a second rank at its site, and so does a pin of a withdrawn version. A move back passes such a rank.

**Regression.** The first fix passed every such rank. An independent tester (a model) staged v1 as a revert of v2, pushed v3 and rolled that back: v1 was withdrawn, so the robot
lost its only working image, and the next rollback was refused. I had seen that effect and accepted it as a cost. A version that precedes the move's target in the tag's order now remains, unless the tag has withdrawn it.

**Test.** `TestRecordListsTheVersionsWithdrawnFromItsSite`, `TestStateAgreesWithTheModelForRandomHistories`.
