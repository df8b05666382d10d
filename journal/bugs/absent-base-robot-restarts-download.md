# A download restarted without the robot that held a base

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** After a power loss, the site stalled for the holder timeout, and then repeated 9.4 MB.

**Cause.** Copies of a peer's manifest did not outlast the process. Without it the recipe could not be decoded, and the plan was dropped.

**Fix.** The leader gets such a manifest from the registry, finishes all bundles that need no lost file, and plans only the rest.

**Cost.** One manifest diff.

**Test.** `TestDownloadContinuesAfterARestartWithoutTheOnlyHolderOfABase`.

The first fix still dropped the plan if its opening failed before the machine's next step, when the leader had not measured its progress. The test above
failed in 7 of 24 runs. `TestResumedPlanContinuesIfItsOpeningLacksABaseBeforeTheNextStep` covers that order.
