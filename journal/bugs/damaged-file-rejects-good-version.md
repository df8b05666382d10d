# A damaged file rejected a good version

**Found by** an independent tester (a model), testing robots.

**Symptom.** `--on-activate` failed because a file awaited its repair, and the version stayed rejected afterwards.

**Cause.** A rejection did not depend on whether the stored image was intact.

**Fix.** The robot still rolls back, but a failure of an image that was damaged during its activation ends with the repair.

**Cost.** Two optional fields in the store's state. A bad version that was also damaged is tried once more.

**Test.** `TestFailureOfADamagedImageIsRetriedOnceAfterItsRepair`.
