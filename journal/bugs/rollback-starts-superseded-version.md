# A rollback started a version that nobody had chosen

**Found by** an independent tester (a model), testing one robot.

**Symptom.** A robot had run v1, skipped v2, ran v3 and had rejected v4. After the tag was set to v2, it ran v1 until v2 had arrived.

**Cause.** A withdrawn image gave way to the fallback whenever the ready image was unusable, although the tag named a third version that had not been tried.

**Fix.** A healthy image stays until the tag's version is ready, unless that version has failed on the robot or is the fallback.
So does one that has passed and is repeating its steps after the robot's own rollback: a second tester found that the first fix missed that case.

**Cost.** The withdrawn image runs during the download, as on every other robot.

**Test.** `TestHealthyImageStaysUntilTheUntriedTargetOfARollbackIsReady`.
