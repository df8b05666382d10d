# Changed attributes passed the verification with another storage driver

**Found by** an independent model's test.

**How it showed.** With vfs, a file with mode 0 in the engine's copy passed `wisp verify`.

**Cause.** The export of the temporary container was compared only by content, in a function of its own.

**Fix.** The export is read into the entries that the overlay path compares, so modes, owners, hardlinks and xattrs count. The repair is a new base.
An export omits xattrs: Docker's has only `security.capability`, and podman's also `user.*` and `security.ima`. As with overlay, an attribute that a repair does not restore is ignored from then on.
The first version learned the omitted xattrs in that way too, which gave each earlier import with an ACL a new base.

**Still open.** An xattr that the export omits is not compared. The engines' API has no other way to read it, and names no directory for vfs and btrfs.
A container of Docker's vfs driver does not get such an xattr either; btrfs and zfs were not tested.
An independent review proposed to list them in a temporary container that runs the agent's binary. That has not been tried.

**Cost.** If an engine changes an attribute during a load, the image is reported and imported again once.

**Test.** `TestAttributesOfAnotherStorageDriverAreVerified`, `TestKnownIssueXattrThatAnExportOmitsIsNotVerified`.
