# An update reused a corrupt file

**Found by** an independent tester (a model), checking the known issues.

**Symptom.** A bit of a stored file flipped while the robot was off. The next release reused that file, became ready and started.

**Cause.** An update trusted a file whose mtime was unchanged.

**Fix.** Until the agent has [hashed the store after a mount](sealed-store-starts-damaged-image.md), an image becomes ready only after its own files have been hashed.

**Cost.** An update just after a boot waits for that hashing.

**Test.** `TestDamageToUnmountedDiskIsNeitherStartedNorReused`.
