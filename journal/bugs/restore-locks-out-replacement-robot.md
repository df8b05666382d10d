# A restore locked out a replacement robot

**Found by** an independent tester (a model), whose part was the operator's tools.

**Symptom.** A robot that had taken a removed robot's name after the snapshot could not register again.

**Cause.** The restored record held the name. The agent also remembered that the empty cluster had refused its site token.

**Fix.** The renewal gives it a suffixed name. See [new-robot-evicts-running-robot](new-robot-evicts-running-robot.md). A renewal after a restore clears the remembered refusal.

**Cost.** The removed robot must be removed again.

**Test.** `TestRobotWhoseNameARestoreHasReturnedGetsASuffix`.
