# A revocation spared a robot's earlier disk

**Found by** an independent tester (a model), whose part was the fixes to activation and identity.

**Symptom.** After a new disk and a rename or move, or under a suffixed name, `robot revoke` left the earlier disk able to register and download.

**Cause.** [An earlier fix](new-robot-evicts-running-robot.md) kept displaced enrollments, and the revocation found them only by site and name.

**Fix.** A displaced enrollment names the key that replaced it on the same machine. The revocation follows those links at all sites, and also covers removed enrollments with the robot's store location.

**Cost.** One key in each displaced record. A revocation that a node of release 2 answers omits earlier disks; repeat it after the upgrade.

**Test.** `TestRevocationCoversEarlierDisksUnderAnyNameAndSite`.

**Closed** by [hardware IDs](../robot-identity.md) (`TestRevocationCoversADiskWithAnotherSiteAndAdapter`). Release 3 left this remainder: A new disk with other MAC addresses at another site sends exactly what a new robot
sends, so no rule can link it. A new disk with a new name shares only its MAC addresses. Those do not identify a robot: adapters and spare computers move between robots,
and a wrong link [locks out a working one for good](revoked-spare-locks-out-repaired-robot.md). The stored digest also covers the name, so existing records could not be
compared. In both cases the earlier disk keeps its own entry in `fleet status`, under which it can be revoked.
An attempt followed a robot's current and former names to removed enrollments at all sites. That test then passed, but the rule revokes unrelated robots that had the same name,
and `TestRevocationCoversDisksThatWereReplacedWithAnAdapter` failed. It was dropped.
