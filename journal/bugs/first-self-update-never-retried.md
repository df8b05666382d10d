# A failed first self-update was never retried

**Found by** an independent tester (a model), whose part was rollouts.

**Symptom.** After an outage during the trial, the robot kept the installed binary.

**Cause.** Each repetition of the step returned the stored failure of the same trial.

**Fix.** Once the failure is reported, a new trial starts when the agent has run for a minute and, if the trial needs one, knows a leader. A binary that reboots the robot halts its activation instead.

**Cost.** A first image with a broken binary restarts the agent about once a minute until the tag moves.

**Test.** `TestReportedTrialIsRepeatedAfterADelay`.
