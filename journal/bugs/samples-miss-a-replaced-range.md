# Samples missed a small reverted range of a large update

**Found by** a developer (a model), by reading.

**Cause.** Beyond 64 MiB of changed files, 32 samples decided whether earlier versions were searched.

**Fix.** Every file of 1 MiB or more is compared by chunks, three at a time.

**Cost.** If a site has earlier versions, a node reads the large changed files and their nearest versions once before it looks up the plan. The plan reuses those chunk lists as far as they fit its cache.

**Test.** `TestSmallReplacedRangeOfALargeFileIsDetected`.
