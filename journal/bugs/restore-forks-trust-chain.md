# A restore with outdated keys forked the trust chain

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** A cluster was restored with a copy of its directory from before `keys retire`. After the next rotation, robots received
no release.

**Cause.** The restore compared only the cluster ID.

**Fix.** A snapshot has the number of key changes, and a restore refuses a cluster with fewer. `--accept-outdated-keys` keeps the data
reachable if the newest keys are lost. The backup has no record of changes after the newest snapshot, but robots report their number with each
session, and `keys rotate` refuses a directory with fewer. A number counts only [with a proof](false-report-blocks-rotation.md).
Until such a robot connects, no reachable machine knows of the change. That was first taken to mean that nothing could be refused, but the registry does know
that it has not heard from its robots. `keys rotate` then refused until one from before the restore had reported.
That robot may itself have missed the change, so both commands now wait for every listed robot, unless they repeat a change that a robot has proved.

**Still open.** The registry cannot wait for a robot that the snapshot lacks: until it connects, every reachable machine is in the state that it would have without
that robot. Nor can a robot follow a fork: it would have to trust a replaced or retired key again.

**Cost.** Three fields, and one flag of three commands. After a restore or forced quorum, a rotation needs that flag while any earlier robot stays off, also with current keys.

**Test.** `TestRestoreRefusesOutdatedKeys`, `TestRotationIsRefusedOnceARobotProvesNewerKeys`, `TestRotationAfterARestoreWaitsForEveryRobot`,
`TestKnownIssueRotationIgnoresNewerKeysOfARobotThatTheSnapshotLacks`.
