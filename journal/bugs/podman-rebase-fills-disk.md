# A new base in podman filled the disk

**Found by** an independent tester (a model), testing robots.

**Symptom.** With 2.4 times the image's size free, a small update needed a new base, ran out of space, and did so again at each retry.

**Cause.** The agent allowed for one temporary copy. podman makes two, in `/var/tmp`. A failure did not change the choice.

**Fix.** The estimate counts both if they share the engine's filesystem. After a load has run out of space or inodes anyway, the agent selects a layer of at most half that size, if there is one.

**Cost.** An import into podman needs three times its size there.

**Test.** `TestThinLayerFollowsABaseThatRanOutOfInodes`, `TestPodmanNeedsRoomForTwoCopies`.
