# An unverified snapshot never gained a second copy

**Found by.** An independent tester (a model), whose part was the fixes to recovery and backup.

**How it showed.** A backup of release 1 lost its index. The next `create` left its snapshots with one copy of their metadata, so one damaged file cost a snapshot.

**Cause.** A copy in `metadata/` would make the next rebuild trust what [may be a file of an image](image-file-becomes-snapshot.md), so none was written.

**Fix.** The copy goes to `unverified-metadata/`, which proves nothing.

Two related leads need no change. The mark is never cleared, because nothing that happens later shows who wrote the object. An imitation in an interrupted
first run whose indexes are lost makes `create` refuse the directory; that has no snapshot, and the error advises a new one.

**Cost.** One more directory, which release 2 ignores.

**Test.** `TestUnverifiedSnapshotGainsASecondCopyAndStaysUnverified`.
