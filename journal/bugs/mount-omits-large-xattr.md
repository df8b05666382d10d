# A mount on ext4 omits an xattr above 4 KB

**Found by** a model that compared the documented limits with the promises.

**Symptom.** The file lacks the attribute, and the log has a warning.

**Cause.** Without the `ea_inode` feature, ext4 keeps all xattrs of a file in one block.

**Attempt.** A lower layer on tmpfs, which stores `user.*` attributes since Linux 6.6, did show 8,000 bytes. But overlayfs copies every xattr up, and the writable layer is on ext4:
a write to the file, and creating a file in a directory with such an attribute, failed with `ENOSPC`. That is worse than the omission. A writable layer in memory would
limit the application's writes to the RAM, and a read-only mount is also the lower layer of containerd's snapshots.

**Second attempt.** A sparse ext4 image with `ea_inode`, on a loop device, could hold both layers on any kernel. But once the disk below it was full, it accepted a write of 8 MiB and then
failed to read it with `EIO`. That would trade one attribute for the container's writes. Refusing the image would break the rule that a robot starts what a push accepts;
[that was a bug of the imports](oversized-xattr-fails-import.md).

**Fix.** Where nothing is copied up to the disk, the layer on tmpfs is safe: `wisp mount --read-only`, `wisp run --read-only`, whose few mount points now go to memory for such an image, and
any start on a full disk. The layer has only the affected entries and their ancestors. The agent's mounts for containerd omit it.

**Cost.** The memory of those attributes for each such mount. Other images are unaffected.

**Inherent.** A writable layer on such a filesystem cannot hold the attribute, and neither can the layers of Docker and podman. Before Linux 6.6, tmpfs cannot either.
With `ea_inode`, the attribute is present and both writes succeed.

**No silent omission.** The registry now refuses such an image, from every client, unless `wisp push --allow-large-xattrs` accepts the omission. `--force` does not, because a pipeline
that always passed it would lose the platform guard. Each mount also reads the affected attributes back, and one of each namespace, and warns if one is absent. Before, only the process that
wrote the layer did, usually the agent, long before the start.

Refusing the start instead would stop a version that release 3 has stored and runs, at the first boot after the upgrade and perhaps offline. Such versions still start, with that warning.

**Status.** A local warning does not reach the operator of a fleet, so the robot stores each omission and reports it with the image, in a field that is absent for other images.
The layers are read back when an image is prepared, at each start of the agent and at each mount; an import records its omission when it is loaded or verified.
The channel for runtime failures did not fit: it counts the robot as behind, so a rollout of a version that was pushed with the flag would never finish.
Loading the whole manifest for each update would undo the thin layers' speed, so a layer whose own entries read back, above such layers, gets a marker that skips it.
A leader or node of release 3 drops the field until the leader's next session with a later node.

**Tests.** `TestReadOnlyMountOnExt4HasLargeXattrs`, `TestMountOnExt4WithXattrInodesHasALargeXattr`, `TestEveryStartNamesAnOmittedXattr`, `TestLargeXattrsNeedAnOptionWithEveryClient`,
`TestRobotAndFleetStatusNameAnOmittedXattr`, `TestPreparedImageHasARecordOnlyWhileItsLayersOmitAnXattr`, `TestMountRecordsAnOmissionUntilTheImageIsCollected`, `TestImportOmitsAnOversizedXattr`.
