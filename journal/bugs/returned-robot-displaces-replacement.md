# A repaired robot hid its replacement

**Found by** an independent tester (a model), whose part was rollouts.

**Symptom.** A removed robot returned after another had taken its name. It was not listed, and its replacement was shown as offline.

**Cause.** The replacement had overwritten its enrollment, and its report then erased the replacement's record.

**Fix.** It returns under a suffixed name. See [new-robot-evicts-running-robot](new-robot-evicts-running-robot.md). A report with another key never replaces the record of an enrolled robot.

**Cost.** As there.

**Test.** `TestRemovedFollowerIsListedAgainWithoutASiteToken`, `TestReportOfANamesakeKeepsTheRecordOfTheEnrolledRobot`.
