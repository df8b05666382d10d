# A new robot locked out a running one

**Found by** an independent tester (a model), whose part was rollouts.

**Symptom.** Of two robots with equal host names, paths and MAC addresses, the second deleted the enrollment of the first, whose site token had expired.

**Cause.** Names and hardware served as identity: the enrollment of one key deleted the record of another.

**Fix.** Such a record is kept as a removed robot, under a suffixed name if its own is taken. A renewal finds the robot by its key and token, readmits it, and returns its name. The registry names unlisted keys to the leader, so that followers renew too. `robot revoke` covers the removed keys that had the name.

**Cost.** Each wipe leaves one record. The key on a replaced disk can return until the robot is revoked. A key whose record an earlier release has deleted still needs a site token, as does an agent of release 2 whose name is taken; `wisp status` shows the refusal.

**Test.** `TestDisplacedRobotReturnsWithItsKeyUnlessRevoked`.
