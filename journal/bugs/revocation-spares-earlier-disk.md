# A revocation spared a robot's earlier disk

**Found by** an independent tester (a model), whose part was the fixes to activation and identity.

**Symptom.** After a new disk and a rename or move, or under a suffixed name, `robot revoke` left the earlier disk able to register and download.

**Cause.** [An earlier fix](new-robot-evicts-running-robot.md) kept displaced enrollments, and the revocation found them only by site and name.

**Fix.** A displaced enrollment names the key that replaced it on the same machine. The revocation follows those links at all sites, and also covers removed enrollments with the robot's store location.

**Cost.** One key in each displaced record. A revocation that a node of release 2 answers omits earlier disks; repeat it after the upgrade.

**Test.** `TestRevocationCoversEarlierDisksUnderAnyNameAndSite`.
