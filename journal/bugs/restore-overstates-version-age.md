# A restore overstates the age of a version from a node of release 1

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** The tester read it in the code, and a test reproduced it. It needs a snapshot that a node of release 1 or 2 exported during an
upgrade from release 1. After its restore, `--keep-days` can delete a version early, by at most the duration of that upgrade.

**Cause.** Release 1 stores no uptime in a version, so a restored one gets that of its predecessor.

**Fix.** Open, and not attempted. A snapshot that an upgraded node exports is not affected.

**Cost.** None.

**Test.** `TestKnownIssueRestoreOverstatesAgeOfVersionFromRelease1Node`, which is expected to fail.
