# A container of release 2 gets the first platform after an upgrade

**Found by** an independent tester (a model), testing the fixes of the container runtimes.

**Symptom.** `--platform` changed within one version, a container of the first platform remained, and the agent returned to release 2. A container that was created then
had the first platform's files after the next upgrade.

**Cause.** Release 2 creates every container on the snapshot with the version's own name, which [is bound to the first platform](failed-self-update-breaks-containerd.md).

**Fix.** None was written. A snapshot's parent cannot change, and binding it again would give the first platform's containers the wrong files. Refusing the start needs a label on each container's
snapshots, because nothing shows which release created them.

**Test.** `TestKnownIssueContainerOfRelease2GetsTheFirstPlatformAfterAnUpgrade`.

**Closed.** Release 2 [no longer runs beside the current release](../removals.md). The code and tests for that are removed.
