# Another robot's restart undid a removal

**Found by** an independent tester (a model), whose part was the fixes to activation and identity.

**Symptom.** A follower that was removed while it ran was listed again when another restarted, and later blocked `rollout wait`.

**Cause.** [An earlier fix](rejoined-robot-stays-offline.md) made the leader report every robot at each start and renewal, and a report readmits a removed robot.

**Fix.** A start or renewal repeats only that robot's report. A new session of the site still reports every running robot.

**Cost.** None.

**Test.** `TestRestartOfAFollowerReportsNoOtherRobot`.
