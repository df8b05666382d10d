# A failed hook restarted a withdrawn version

**Found by** an independent tester (a model), whose part was rollouts.

**Symptom.** After `rollout rollback`, one failure of the hook made the robot reject the earlier version and run the canary indefinitely.

**Cause.** The fallback was the last image that passed, and the robot did not know that it was withdrawn.

**Fix.** A tag record lists the versions from which the site has returned, and the returned image replaces such a fallback. `RollbackSequence` cannot serve: it is also set when a pin or a fix moves a site forward, where a failure must still roll back. Versions are ordered by when the tag first named them, so releasing a withdrawn version again withdraws nothing. A moved robot recognizes the return to its previous image by itself. [A later fix](next-push-forgets-withdrawal.md) changed how the list is kept and used.

**Cost.** 13 bytes for each withdrawn version in the record of a rollback. It needs upgraded nodes and agents.

**Test.** `TestFailedHookNeverStartsAWithdrawnVersion`, `TestMovedRobotDoesNotReturnToTheCanaryOfItsFormerSite`.
