# Changed attributes passed the verification with another storage driver

**Found by** an independent model's test.

**How it showed.** With vfs, a file with mode 0 in the engine's copy passed `wisp verify`.

**Cause.** The export of the temporary container was compared only by content, in a function of its own.

**Fix.** The export is read into the entries that the overlay path compares, so modes, owners, hardlinks and xattrs count. The repair is a new base.
An export omits xattrs, and Docker's has only `security.capability`. As with overlay, what a newly loaded layer does not show is therefore ignored from then on. That comparison
reads the whole image, so it runs only after a repair of attributes, and for a layer with another xattr.

**Still open.** An xattr that the export omits is not compared. The engines' API has no other way to read it, and names no directory for vfs and btrfs.
A container of Docker's vfs driver does not get such an xattr either; btrfs and zfs were not tested.

**Cost.** An earlier import with such xattrs, or an engine that changes an attribute, is reported and imported again once.

**Test.** `TestAttributesOfAnotherStorageDriverAreVerified`, `TestKnownIssueXattrThatAnExportOmitsIsNotVerified`.
