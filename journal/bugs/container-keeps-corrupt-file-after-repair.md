# A container kept a corrupt file after its repair

**Found by.** An independent model's test.

**How it showed.** `wisp verify` repaired the store and succeeded, while a container of `wisp run` or the snapshotter kept reading the wrong bytes.

**Cause.** An overlay keeps the inodes that it has looked up, and nothing recorded which instances existed at a quarantine.

**Fix.** A quarantine or replacement marks every instance with the digest, and a later listing keeps the marks of those whose manifest has it. Marking in the check of images would miss an
object that an update replaces first. A damaged layer marks the instances above it. `wisp verify` and both statuses report a marked instance until it ends, and the hook runs once after the repair.
Two kinds cannot hold the inode, and are omitted: the snapshotter's mount without a container, and one that verifies on access and has never passed the file.

**Cost.** A container that never opened the file is restarted too. The access verifier sees only the store, so a file that it quarantines marks no other container.

**Test.** `TestMountWithACorruptFileIsReportedUntilItEnds`, and the others in `rootfs/damage_test.go`.
`TestContainerdRefusesCorruptImageUntilRepaired` expected `wisp verify` to succeed beside such a container. It now expects the failure, and success once that container has ended.
