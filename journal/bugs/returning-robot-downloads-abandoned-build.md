# The site downloaded an abandoned build for a returning robot

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** 11.1 MB of a build that the site had skipped crossed ahead of the current one.

**Cause.** The robot's own old plan made its pending update count as started, and a version that others already requested was never accepted as a successor.

**Fix.** A robot cancels an update if a peer of its platform has a later version of the tag, or if the leader was already downloading one when the request appeared. The order keeps robots that join later from cancelling every update.

**Cost.** None.

**Test.** `TestSimulatedReleaseSequencesCostOnlyTheirMissingBytes`.
