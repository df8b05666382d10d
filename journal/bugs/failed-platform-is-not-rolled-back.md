# A failed platform was not rolled back

**Found by** an independent tester (a model), testing robots.

**Symptom.** After a change of `--platform`, an image that failed its health check stayed active, although the former platform had passed.

**Cause.** Fallbacks and rejections compared versions only.

**Fix.** Both also compare the manifest.

**Cost.** One optional field in each stored rejection.

**Test.** `TestFailedPlatformIsRolledBack`.
