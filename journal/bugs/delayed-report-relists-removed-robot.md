# A delayed report listed a removed robot again

**Found by** an independent tester (a model), whose part was the cluster.

**Symptom.** While the uplink delayed a report by 8 s, a follower was stopped and removed. The report listed it again, and `rollout wait` timed out.

**Cause.** A report has no age, so its arrival counts as the robot's return. It is a variant of [running-removed-robot-is-listed-again](running-removed-robot-is-listed-again.md).

**Fix.** A session's report no longer readmits a robot. It makes the node probe the leader, whose reply provably follows the removal, and the robot is listed if that reply names it.
Agents of release 3 need no change. The status in a refused lease request still counts at once, because its sender has no session to probe.

**Cost.** A probe when a removed robot is reported, and [further ones](resumed-robot-stays-removed.md) while the replies omit it.

**Test.** `TestDelayedReportListsNoRemovedRobot`.
