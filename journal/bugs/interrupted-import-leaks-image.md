# An interrupted import left a whole image in Docker

**Found by** an independent tester (a model), testing robots.

**Symptom.** After a restart of the agent during an import, Docker kept a second, untagged copy.

**Cause.** Docker finished the cancelled load, and the next attempt took its tag. Cleanup finds only tagged images.

**Fix.** Each attempt loads under its own tag, and an image that loses its holding tag first gets another.

**Cost.** Untagged copies from release 2 cannot be told from a user's images. `docker image prune` removes them.

**Test.** `TestRepeatedImportLeavesOneCopy`.
