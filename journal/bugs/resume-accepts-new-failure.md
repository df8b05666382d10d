# A resumed rollout accepted a new failure

**Found by** an independent tester (a model), whose part was rollouts.

**Symptom.** A candidate failed on one robot, which was then switched off. After a resume it failed on another, and the rollout neither paused nor refused to expand.

**Cause.** The fix of [resume-repeats-failed-version](resume-repeats-failed-version.md) raised the limit by the failures at the pause, and then counted only those that robots still reported.

**Fix.** A rollout keeps the keys of the robots that had failed at a pause or resume, and compares the limit with their union with the reported ones. Counts by site would not tell two robots of one site apart.

**Cost.** 5 bytes for each failed robot in the rollout's events.

**Test.** `TestAcceptedFailureIsNoAllowanceForAnotherRobot`.
