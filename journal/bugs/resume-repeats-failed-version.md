# Each resume started the failed version and paused again

Found by an independent tester (a model), in the part "rollouts".

**How it showed.** A candidate failed on a site's only robot. Every `rollout resume` restarted it there, and the rollout paused
again.

**Cause.** The pause returned the site to the tag's version. That replaced the robot's failure report, so the resume counted no
known failure, and the change of version ended the robot's rejection.

**Fix.** A pause stores each site's failed robots, which `resume` and `rollout status` count. Only a release ends a
rejection: see [offline-robot-misses-retry](offline-robot-misses-retry.md).

**Cost.** A new field in paused rollouts. An agent of release 2 still tries the version once after a resume, but that pauses
nothing.

**Test.** `TestKnownFailureDoesNotPauseAResumedRollout` and `TestRejectionOutlastsAnotherVersionUntilARelease`.
