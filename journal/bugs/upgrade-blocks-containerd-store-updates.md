# An upgrade stopped updates under Docker's containerd store

**Found by** an independent tester (a model), testing the fixes of that store.

**Symptom.** After the upgrade from release 2, an update of one byte waited for twice the image's size.

**Cause.** The [search for inherited ACLs](removed-default-acl-stays-inherited.md) read an export, which [lacks the base](containerd-store-saves-corrupt-archive.md) after an update by release 2.
So the whole image counted as inexact.

**Fix.** If the export fails, the agent searches containerd's snapshots. Only containerd's locked database names an image's own, so it searches all of them.

**Cost.** One walk of their directories for each import of release 2.

**Closed.** That scan also counted the default ACLs of other images. It was replaced by [the verification of imports](../runtime-copies.md), which reads only the image's own snapshots.

**Tests.** `TestContainerdStoreRepairsAnUpdateOfRelease2WithAThinLayer`, `TestContainerdStoreIgnoresTheDefaultACLOfAnotherImage`.
