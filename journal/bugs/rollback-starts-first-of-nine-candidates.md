# After nine candidates, a rollback starts the first (open)

**Found by** an independent tester (a model), testing one robot.

**Symptom.** The tag's v2 had failed on a robot, and nine candidates passed. After `wisp rollout rollback` it ran the first candidate instead of v1.

**Cause.** A tag's record lists only eight withdrawn versions.

**Fix.** None yet. `UnlistedWithdrawalSequence` does not help, because it is later than both v1 and that candidate: using it would leave the robot on the failing v2.
The record must say more, such as the sequence at which the withdrawn rollout began.

**Test.** `TestKnownIssueRollbackOfNineCandidatesStartsOneOfThem`.
