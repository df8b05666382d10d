# Removing one robot hid the unproven keys of another

**Found by** an independent tester (a model), who tested [the guard for key changes](key-guard-accepts-release2-robot.md).

**Symptom.** Two robots of release 2 reported newer keys after a restore. After `robot remove` of the last reporter, `keys rotate` succeeded and locked out the other.

**Cause.** A node kept only the latest report, and the guard ignores reports of removed robots.

**Fix.** A node keeps one report per robot, and its status lists them all.

**Cost.** One name per such robot in a node's memory and status. They are [now stored too](unproven-keys-are-forgotten.md).

**Test.** `TestRobotRemovalKeepsTheUnprovenTrustNumberOfAnotherRobot`.
