# A started bundle of equal and similar files was dropped

**Found by** the `retention` fault schedule, with seed 10.

**Symptom.** A site switched to a build that only appended to one file, and exceeded its limit by up to 1.2 MB.

**Cause.** A site finishes a bundle if its rest is smaller than what the new plan needs for its files. The registry stated that for the equal files and for the similar ones separately, and neither share sufficed.

**Fix.** Each share counts both kinds.

**Cost.** None is known.

**Test.** `TestEqualAndSimilarFilesOfABundleCountTogether`.
