# Retention deleted the target of a rollback

Found by an independent tester (a model), in the part "operator".

**How it showed.** A robot followed two tags of one repository, and each got a new build. A collection deleted the first tag's
previous version. Removing a pulled image, or renaming the robot, had the same effect.

**Cause.** The registry derives a robot's previous versions from its successive reports. It kept them for each repository instead
of each reference, and under the robot's name.

**Fix.** Each previous version is assigned to its reference. One without an assignment, as earlier nodes write it, belongs to
every image of its repository. The record of a renamed or moved robot stays until the first report under the new name has
inherited from it. Having robots report their previous versions would cost uplink bytes, and miss earlier agents.

**Cost.** A new field, which is stored only if a robot has held several references of one repository. A batch of reports with a
new robot reads all robots' keys once. Versions that were already deleted must be pushed again.

**Test.** `TestPreviousVersionOfEachReferenceIsProtected` and `TestRenamedOrMovedRobotKeepsItsPreviousVersion`.
