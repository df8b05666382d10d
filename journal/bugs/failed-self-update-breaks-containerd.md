# A failed self-update left containerd with empty images

**Found by** an independent tester (a model), testing robots.

**Symptom.** After a self-update had returned to release 2 while a container existed, every new container had an empty root filesystem.

**Cause.** The new agent had pointed the records to [snapshots with another name](containerd-mixes-platforms.md), which release 2 does not mount.
Release 2 found the expected version label and its own snapshot, so it did not rewrite them.

**Fix.** A record has its version in the label `wisp.version`, so release 2 registers the image again. The first platform of a version has release 2's snapshot name again,
with a label that binds it to its manifest, so release 2 also restarts its containers. The agent gives release 2's own snapshots that label at its start.

**Cost.** The label's key changes. Records with either key are read.

**Open.** Release 2 mounts one snapshot name for each version. A second platform of that version needs another name, or its containers would share the files of the first.

**Review** by another developer (a model), from release 2's source. It resolves a snapshot's name to the newest stored image of that version, so no label helps. One way remains: store
the second platform under a second, invented version, and name its snapshot after that. Such a record would reach peers and the planner as a held version, and collection would have to
keep two records in step, on every robot that changes its platform. That risk exceeds creating a container again after a downgrade, so it was not implemented.

**Tests.** `TestRelease2StartsContainersAfterADowngrade`, `TestKnownIssueRelease2CannotRestartAContainerOfASecondPlatform`.
