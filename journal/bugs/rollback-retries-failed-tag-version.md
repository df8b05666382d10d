# A withdrawn rollout retried a failed version

**Found by** an independent tester (a model), whose part was rollouts.

**Symptom.** The tag's version had failed on a robot. After two staged fixes were withdrawn, the robot started it again.

**Cause.** The store kept rejections only for the ready, previous and active versions.

**Fix.** It also keeps the latest 32, each with the sequence of its failure. Only a later release ends one.

**Cost.** A few kilobytes of the store's state. A version is tried again after 32 later failures.

**Test.** `TestRejectionOutlastsAnotherVersionUntilARelease`.
