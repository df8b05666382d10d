# A delayed report lists a removed robot again (open)

**Found by** an independent tester (a model), whose part was the cluster.

**Symptom.** While the uplink delayed a report by 8 s, a follower was stopped and removed. The report listed it again, and `rollout wait` timed out.

**Cause.** A report has no age, so its arrival counts as the robot's return. It is a variant of [running-removed-robot-is-listed-again](running-removed-robot-is-listed-again.md).

**Fix.** None was written. The registry would need an answer from the site that provably follows the removal, which agents of release 2 cannot give.

**Test.** `TestKnownIssueDelayedReportListsARemovedRobot`.
