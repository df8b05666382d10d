# A mount on ext4 omits an xattr above 4 KB (open)

**Found by** a model that compared the documented limits with the promises.

**Symptom.** The file lacks the attribute, and the log has a warning.

**Cause.** Without the `ea_inode` feature, ext4 keeps all xattrs of a file in one block.

**Attempt.** A lower layer on tmpfs, which stores `user.*` attributes since Linux 6.6, did show 8,000 bytes. But overlayfs copies every xattr up, and the writable layer is on ext4:
a write to the file, and creating a file in a directory with such an attribute, failed with `ENOSPC`. That is worse than the omission. A writable layer in memory would
limit the application's writes to the RAM, and a read-only mount is also the lower layer of containerd's snapshots.

**Fix.** None exists while the writable layer is on such a filesystem. With `ea_inode`, the attribute is present and both writes succeed.

**Tests.** `TestKnownIssueMountOnExt4OmitsALargeXattr`, `TestMountOnExt4WithXattrInodesHasALargeXattr`.
