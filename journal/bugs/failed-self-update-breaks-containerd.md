# A failed self-update left containerd with empty images

**Found by** an independent tester (a model), testing robots.

**Symptom.** After a self-update had returned to release 2 while a container existed, every new container had an empty root filesystem.

**Cause.** The new agent had pointed the records to [snapshots with another name](containerd-mixes-platforms.md), which release 2 does not mount.
Release 2 found the expected version label and its own snapshot, so it did not rewrite them.

**Fix.** A record has its version in the label `wisp.version`, so release 2 registers the image again.

**Cost.** The label's key changes. Records with either key are read.

**Open.** Release 2 cannot mount the snapshot of a container that was created under the new agent, so after a reboot that container must be created again.

**Tests.** `TestRelease2StartsContainersAfterADowngrade`, `TestKnownIssueRelease2CannotRestartAContainerOfALaterRelease`.
