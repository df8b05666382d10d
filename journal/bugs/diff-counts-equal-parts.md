# `wisp diff` overstated a download

**Found by** an independent tester (a model), while measuring updates of CUDA files.

**Symptom.** `wisp diff` said 23 MB where a site received 18.5 MB.

**Cause.** Bundles of different files or ranges can have equal bytes. A site downloads those once, but `wisp diff` and the tag history added all parts.

**Fix.** Both count each distinct part once. The files of its first occurrence bear its cost.

**Cost.** None. Costs that the tag history has already recorded stay.

**Test.** `TestDiffAndHistoryCountEqualPartsOnce`.
