# After nine candidates, a rollback started the first

**Found by** an independent tester (a model), testing one robot.

**Symptom.** The tag's v2 had failed on a robot, and nine candidates passed. After `wisp rollout rollback` it ran the first candidate instead of v1.

**Cause.** A tag's record lists only eight withdrawn versions.

**First fix.** If that list is incomplete, an image also counts as withdrawn if it arrived after the robot had rejected the tag's version.
`UnlistedWithdrawalSequence` alone would also exclude v1, and leave the robot on the failing v2. This missed `tag set`, which retries its target and so ends the
rejection, and a robot that had skipped the target.

**Second fix.** The record lists the versions of the last eight withdrawals, up to 128; the registry recognizes a return over at most 100 versions. A robot also remembers the
withdrawal of each of its images after that has left the list. A range of sequences would be shorter, but would include an older version that a pin gave the site meanwhile.

**Cost.** 13 bytes for each withdrawn version, at most 1.7 KB, in each signed record and for each group of sites in the tag's metadata, until eight more withdrawals have happened. One optional field
in the robot's state. A robot that misses the whole second release of a version that has left the list still does not fall back to it.

**Regression** (long-rollback-exceeds-record-limit). An independent tester (a model) pinned 1,300 sites one by one, after which a return over 99 versions exceeded etcd's request limit, because each had its own list. The groups of sites now share 40,000 versions
(`TestLongRollbackFitsInARelease3RecordWithManySiteGroups`). Since [a later fix](rollbacks-overflow-tag-record.md), up to 300 groups, and sites in no group, have whole lists; with 1,300, each has the last 25 versions.

**Third fix.** A robot that was offline during nine withdrawals never learned of the first, although the list had room for 119 more versions. The list now keeps 128 versions
from any number of withdrawals. An old tag's signed record therefore stays at up to 1.7 KB. Groups of sites share 8,000 versions beyond their last eight withdrawals,
which adds at most 104 KB to the tag's metadata. This raises the limit and does not remove it.

**Fourth fix.** The registry [keeps every withdrawal](../tag-log.md), and a robot that has missed one which its record omits asks about its own images before it returns to any.

**Tests.** `TestRollbackOfNineCandidatesReturnsToTheEarlierImage`, `TestFailedRetryStartsNoneOfNineWithdrawnVersions`, `TestRecordListsEveryVersionOfALargeWithdrawal`,
`TestWithdrawalIsRememberedAfterItLeavesTheRecord`, `TestRobotThatMissedManyWithdrawalsReturnsToNoneOfThem`, 
`TestRobotThatWasOfflineDuringManyWithdrawalsReturnsToAVersionThatIsNotWithdrawn`.
