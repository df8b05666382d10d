# A damaged stub passed every verification

**Found by** an independent tester (a model), testing robots.

**Symptom.** After one bit flipped in a stub's xattr or symlink block, containers started with an unreadable or wrong file, and `wisp verify` found nothing.

**Cause.** The comparison covered only inode numbers and times, which neither a disk fault nor fsck changes. It also skipped thin layers.

**Fix.** Each layer has a checksum of every path, attribute, xattr and link target. The first start after a mount of the filesystem, `wisp verify` and the daily check
compare it. It is a file beside the record, so a binary of release 2 still uses the layer.

**Cost.** Those checks read one more block for each file on ext4: 700 MB for 180,000 files. Layers of release 2 are written again once.

**Test.** `TestStubsThatAreCorruptedOnTheDiskAreRebuilt`.
