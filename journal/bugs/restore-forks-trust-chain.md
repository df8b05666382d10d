# A restore with outdated keys forked the trust chain

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** A cluster was restored with a copy of its directory from before `keys retire`. After the next rotation, robots received
no release.

**Cause.** The restore compared only the cluster ID.

**Fix.** A snapshot has the number of key changes, and a restore refuses a cluster with fewer. `--accept-outdated-keys` keeps the data
reachable if the newest keys are lost. The backup has no record of changes after the newest snapshot, but robots report their number with each
session, and `keys rotate` refuses a directory with fewer. A number counts only [with a proof](false-report-blocks-rotation.md).
A rotation before any such robot has connected cannot be refused: no reachable machine knows of the change.

**Cost.** Two fields and one flag.

**Test.** `TestRestoreRefusesOutdatedKeys`, `TestRotationIsRefusedOnceARobotProvesNewerKeys`, `TestKnownIssueOutdatedKeysAreRotatedBeforeARobotConnects`.
