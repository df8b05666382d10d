# One crash during planning cached a plan without expansion

**Found by** an independent model's test.

**How it showed.** A node was killed while it planned an edit of 48 bytes in a gzip file of 37 MB. Every site downloaded 33 MB instead of 6 KB, also those that connected later.

**Cause.** After one lost attempt, a job ran at `tierReduced`, whose plans inflate no archive. The result was recorded under the job's ordinary key.

**Fix.** After one loss the job runs unchanged, and alone on its node. After two it uses plain deltas instead of none, and only after three zstd.

**Second fix.** Two deaths still cached such a plan. The third attempt runs alone, so the growth of the heap is its own: it keeps the full encoding, and falls back only if the heap grows by 1.5 times a job's limit.
Three deaths still lower the tier, because the check would miss one large allocation, and some count must end a loop of crashes.

**Cost.** A job that kills nodes by one large allocation now kills three at full cost, and can reach a fourth with plain deltas, whose memory is linear in the input and checked before they start.

**Test.** `TestOnlyRepeatedDeathsOfNodesLowerAJobsTier`, `TestHeapGrowthCancelsAJob`.
