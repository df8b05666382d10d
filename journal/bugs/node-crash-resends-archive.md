# One crash during planning cached a plan without expansion

**Found by** an independent model's test.

**How it showed.** A node was killed while it planned an edit of 48 bytes in a gzip file of 37 MB. Every site downloaded 33 MB instead of 6 KB, also those that connected later.

**Cause.** After one lost attempt, a job ran at `tierReduced`, whose plans inflate no archive. The result was recorded under the job's ordinary key.

**Fix.** After one loss the job runs unchanged, and alone on its node. After two it uses plain deltas instead of none, and only after three zstd.

**Open.** Two deaths during the same job still cache a plan that resends archives: `TestKnownIssueTwoCrashesDuringOneJobCacheACheaperEncoding`. Nothing tells them from a job that exhausts each node's memory.
A mark that the process was near its memory limit would miss one large allocation.

**Cost.** A job that does kill nodes now kills the second at full cost too, and can reach a third with plain deltas, whose memory is linear in the input and checked before they start.

**Test.** `TestOnlyRepeatedDeathsOfNodesLowerAJobsTier`.
