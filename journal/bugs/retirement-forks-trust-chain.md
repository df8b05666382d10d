# A retirement with outdated keys forked the trust chain

**Found by.** An independent tester (a model), in the part "cluster", by reading.

**How it showed.** After a restore with keys from before a second rotation, `keys retire` succeeded although a robot had reported that rotation.

**Cause.** [The check](false-report-blocks-rotation.md) compared numbers, so it had to exempt retirements: repeating a lost one is the remedy.

**Fix.** Nodes report the signatures of the proved changes, and both commands compare their result with them. A repeated retirement has the same signature.

**Cost.** 64 bytes for each change in the status of such a node.

**Test.** `TestRotationIsRefusedOnceARobotProvesNewerKeys`, `TestRetirementThatARobotProvesCanBeRepeated`.
