# A wiped robot got a second entry

**Found by** an independent tester (a model), whose part was rollouts.

**Symptom.** A robot whose data directory had moved was listed twice after a wipe.

**Cause.** The registry kept the store location of the last enrollment.

**Fix.** The agent remembers the location that the registry has, and renews its identity at a start with another.

**Cost.** One renewal after the upgrade, and at each boot of a robot without a globally unique MAC address.

**Test.** `TestRobotThatIsWipedAfterItsDirectoryMovedKeepsOneEntry`.
