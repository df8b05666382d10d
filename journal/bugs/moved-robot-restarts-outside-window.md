# A moved robot restarted outside its new site's window

**Found by.** An independent model's test.

**How it showed.** An update that had waited at the former site was activated at once.

**Cause.** The required revision of the policy came from the former site's record.

**Fix.** The state has the robot's site, and a record of another site makes a restart wait as a missing policy does.

**Cost.** A moved robot without contact activates no waiting update.

**Test.** `TestMovedRobotWaitsForThePolicyOfItsNewSite`.
