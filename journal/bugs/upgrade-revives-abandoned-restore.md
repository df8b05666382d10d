# An upgrade revived an abandoned restore

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** After the upgrade, backups failed with the advice to run the restore again. Doing so deleted live pushes.

**Cause.** Release 1 left an unfinished state without `restore/active` and without a start revision. Release 2 took it for its own, and
deleted every record above revision 0.

**Fix.** Such a state counts as absent, so backups and collections run, and a restore is refused while the cluster holds versions. The same
check had a race: a push between the listing of versions and the first step was deleted. That no version exists is a condition of that step.

**Cost.** A restore that release 1 interrupted after it had written versions must start again on empty data directories.

**Test.** `TestAbandonedRestoreOfRelease1IsIgnored`, `TestRestoreDeletesNoConcurrentPush`.
