# A hotfix repeated the received part of a model's third shard

**Found by** an independent tester (a model), testing sites and robots.

**Symptom.** A build with three shards of 20 MB was rolled back within the third. The hotfix edited 4 bytes in each, and 16 MB crossed again.

**Cause.** A comparison of plans tried only the two candidates nearest in size, which for equal sizes were always the first two shards. It also stopped after the 16 largest files.

**Fix.** Both limits extend to files whose sizes differ by at most 1/256. Each sample is read once.

**Cost.** A comparison reads up to about 8,192 samples instead of 384. That covers about 1,000 shards of equal size, and at least 40 if all sizes differ.

**Test.** `TestEachEditedShardMatchesItsOriginal`.
