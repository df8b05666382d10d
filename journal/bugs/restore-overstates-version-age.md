# A restore overstates the age of a version from a node of release 1

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** The tester read it in the code, and a test reproduced it. It needs a snapshot that a node of release 1 or 2 exported during an
upgrade from release 1. After its restore, `--keep-days` can delete a version early, by at most the duration of that upgrade.

**Cause.** Release 1 stores no uptime in a version, so a restored one gets that of its predecessor.

**Fix.** It gets the uptime of its successor or, without one, the uptime at the end of the restore. The current uptime would not do for the latter:
the versions of a release 1 snapshot would then never age.

**Cost.** One field. Such a version can be kept longer than `--keep-days` requires. A restore that nodes of release 2 executed lacks the field, so
there the versions after the last one with an uptime keep that one's age.

**Test.** `TestRestoreNeverOverstatesAgeOfVersionFromRelease1Node`.
