# A direct pull returned a withdrawn candidate

**Found by** an independent tester (a model), part: rollouts.

**How it showed.** A robot with an override was removed, and the rollout was rolled back. A pull with a pull token exited 0 with the candidate. This
was a regression of [the fix for pins](direct-pull-unpins-site.md).

**Cause.** The registry refused the robot's token, so the command read the tag with its own. That record named no site and could not end the override,
and the stored record was returned as the result of the read.

**Fix.** The result of a robot's own read always replaces its record. Peers still refuse it while they have an override.

**Cost.** None.

**Test.** `TestDirectPullOfRevokedRobotReturnsTheTagsVersion`.
