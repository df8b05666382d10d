# Retention deleted the newest builds after an upgrade

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** With `--keep-last 2`, builds that nodes of release 1 had committed during the upgrade were deleted before older ones.

**Cause.** Release 1 writes no `Creation`, and drops it at a tag move. A zero `Creation` sorted first and had the greatest age.

**Fix.** `ListVersionsByCreation` derives a missing `Creation` from the revision at which etcd created the key, which survives rewrites, and
from the next version's uptime. Stored data needs no migration. A backup stores the derived value. Comparing wall-clock times was rejected:
it is not transitive with `Creation`, and trusts clocks. A snapshot from release 1 or 2 has no revisions, so only there the wall-clock time
places such a version.

**Cost.** Two more reads for each listing. Such a version may be kept longer than `--keep-days`. A dropped `Owner` only means that deleting
the version needs an admin.

**Test.** `TestVersionsFromNodesOfRelease1KeepTheirOrderAndAge`, `TestVersionsOfSnapshotFromDuringAnUpgradeKeepTheirOrder`.
