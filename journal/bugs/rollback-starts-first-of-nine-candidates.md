# After nine candidates, a rollback started the first

**Found by** an independent tester (a model), testing one robot.

**Symptom.** The tag's v2 had failed on a robot, and nine candidates passed. After `wisp rollout rollback` it ran the first candidate instead of v1.

**Cause.** A tag's record lists only eight withdrawn versions.

**Fix.** If that list is incomplete, an image also counts as withdrawn if it arrived after the robot had rejected the tag's version.
`UnlistedWithdrawalSequence` alone would also exclude v1, and leave the robot on the failing v2.

**Cost.** None.

**Open.** `tag set` retries its target, which ends the rejection, and a robot that skipped the target never had one. For those, the record would have to say when the site first had the target.

**Tests.** `TestRollbackOfNineCandidatesReturnsToTheEarlierImage`, `TestKnownIssueFailedRetryStartsOneOfNineWithdrawnVersions`.
