# A known clone made the original a duplicate

**Found by** an independent tester (a model), whose part was rollouts.

**Symptom.** After a short meeting with its copy, an original without a valid site token never counted as ready again.

**Cause.** The random order of the two processes decided which gave up the key, although the copy had recognized itself.

**Fix.** The first LAN message states that a robot is a duplicate, and its namesake keeps the key. When they meet at the registry, the original still frees the key if it can enroll, and otherwise keeps it.

**Cost.** One optional field on the LAN and one in the identity file.

**Test.** `TestKnownCopyNeverMakesTheOriginalADuplicate`.
