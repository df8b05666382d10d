# A mount on ext4 omits an xattr above 4 KB (open for writable layers)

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

**Open.** A writable layer on such a filesystem cannot hold the attribute, and neither can the layers of Docker and podman. Before Linux 6.6, tmpfs cannot either.
With `ea_inode`, the attribute is present and both writes succeed.

**Tests.** `TestReadOnlyMountOnExt4HasLargeXattrs`, `TestKnownIssueMountOnExt4OmitsALargeXattr`, `TestMountOnExt4WithXattrInodesHasALargeXattr`.
