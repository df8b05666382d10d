# A failed platform was not rolled back

**Found by** an independent tester (a model), testing robots.

**Symptom.** After a change of `--platform`, an image that failed its health check stayed active, although the former platform had passed.

**Cause.** Fallbacks and rejections compared versions only.

**Fix.** Both also compare the manifest.

**Cost.** One optional field in each stored rejection.

**Test.** `TestFailedPlatformIsRolledBack`.

**Review.** An independent tester (a model) read that `store/fallback.go` still compares two rejections by version alone. Neither selects a wrong image. One only dates the
version, which is the same for all platforms. The other decides whether a withdrawn image gives way at once to one that has passed, or only when the site's version is ready;
an untried platform of that version is activated in both cases.
