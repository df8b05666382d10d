# A write separated a hardlink

**Found by** a model that compared the documented limits with the promises.

**Symptom.** After a container changed a hardlinked file, the other links had the old content.

**Cause.** With `index=off`, overlayfs copies up one path.

**Fix.** Writable mounts and `wisp run` use `index=on`. The kernel then binds the upper directory to the topmost lower one, and would refuse the probe mount by which this
release and release 2 find ended mounts. So the probe's empty directory is that layer. The overlay that holds the lock on a full disk gets file handles, which an index needs.
The test passes on Linux 7.3 and 6.1. On 5.10 its mounts are right only on a full disk.

An independent tester (a model) found a regression: in a copied data directory, the probe failed with `ESTALE` or `ENODATA`, so an ended mount was never removed.
Both errors follow the lock, and now count as "not mounted" (`TestCopyOfAnEndedMountIsRemoved`).

**Cost.** One more empty layer.

**Open.** An index needs file handles of every layer, and an overlay with `metacopy=on` has none. That rules it out above such an overlay: in containerd's snapshots, and on
Linux 5.10, where dropping [the second overlay](../system-dependencies.md#overlayfs-and-erofs) would let `cp` copy zeros. Docker and podman choose their own mount options.

**Review** by another developer (a model), with experiments on Linux 7.3. The argument holds for stacked overlays: `metacopy=on,nfs_export=on` is refused, and `index=on` above such an overlay
still separates the links. It omits one option: the snapshotter could give containerd the stub layers directly, with `index=on`. That kept the links together. But a second mount of the same snapshot
then failed with `EBUSY`, and a mount above rebuilt stubs with `ESTALE`, so a stopped container would not start again after a repair. That is worse than behaving as after `docker pull`.

**Tests.** `TestWriteChangesEveryHardlink`, `TestKnownIssueWriteSeparatesAHardlinkBeforeLinux511`.
