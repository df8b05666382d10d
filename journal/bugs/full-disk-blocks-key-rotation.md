# A full disk kept a robot from following a rotation

**Found by.** An independent model's review.

**How it showed.** The robot refused every later record, even that of a rollback, until space was freed.

**Cause.** New keys apply only once they are stored, and the identity was replaced through a new file.

**Fix.** Both copies have 64 KiB allocated beyond their ends. On a full disk they are overwritten one after the other, each only while the other is intact. A shorter identity is padded: the first version truncated the file, which freed the reserve, as an independent model's test showed. Using unsaved keys was rejected: the records that they verify are stored, and would be invalid after a restart.

**Cost.** 128 KiB. A filesystem that copies on write, such as btrfs, can still refuse.

**Test.** `TestRobotWithAFullDiskStoresAKeyRotation`.
