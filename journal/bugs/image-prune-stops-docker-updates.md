# `docker image prune` caused a whole new import

**Found by** an independent tester (a model), testing clients.

**Symptom.** A prune removed only the holding tag of the running image. The next update needed a new base, which did not fit.

**Cause.** An image counted as imported only while it had that tag.

**Fix.** The agent restores the tag of each recorded image ID that the engine still has. Losing the file of those records had the same effect, so it has a copy.

**Cost.** None.

**Test.** `TestImportsSurviveTheLossOfTheirHoldingTags`, `TestRepeatedImportLeavesOneCopy`.
