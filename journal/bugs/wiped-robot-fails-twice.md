# A wiped robot counted as two failures

**Found by** an independent tester (a model), whose part was the fixes to activation and identity.

**Symptom.** A resumed rollout paused again when the robot whose failure had been accepted was wiped and failed again.

**Cause.** Failures were counted by key and site, and a wipe changes the key.

**Fix.** A key stands for [the robot's latest disk](revocation-spares-earlier-disk.md), and counts once over all sites.

**Cost.** None.

**Test.** `TestFailedRobotCountsOnceAfterAWipeOrAMove`.
