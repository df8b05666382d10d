# A failed self-update left containerd with empty images

**Found by** an independent tester (a model), testing robots.

**Symptom.** After a self-update had returned to release 2 while a container existed, every new container had an empty root filesystem.

**Cause.** The new agent had pointed the records to [snapshots with another name](containerd-mixes-platforms.md), which release 2 does not mount.
Release 2 found the expected version label and its own snapshot, so it did not rewrite them.

**Fix.** A record has its version in the label `wisp.version`, so release 2 registers the image again. The first platform of a version has release 2's snapshot name again,
with a label that binds it to its manifest, so release 2 also restarts its containers. The agent gives release 2's own snapshots that label at its start.

**Cost.** The label's key changes. Records with either key are read.

**Second platform.** A second platform of a version needs another snapshot name, which release 2 did not mount, so its containers did not start after a reboot. Release 2 also searches a
container's ancestors, and compares only the last element of a name. So that snapshot now has an empty parent whose name ends in release 2's. Release 2 mounts a version's newest platform there,
so only that platform's parent keeps the version label. The cost is one empty snapshot and lower layer.

**Open.** Release 2 cannot mount two platforms of one version. Under it, a container of the first platform gets the newest one's files, as its own containers do, and one of another earlier platform does not start.
Only an invented version for each platform would avoid that, and it would reach peers and the planner as a held version.

**Tests.** `TestRelease2StartsContainersAfterADowngrade`, `TestRelease2RestartsAContainerOfASecondPlatform`, `TestRelease2DoesNotGiveASecondPlatformTheFilesOfAThird`,
`TestKnownIssueRelease2MountsOnlyTheNewestPlatform`.

**Closed.** Release 2 [no longer runs beside the current release](../removals.md). The code and tests for that are removed.
