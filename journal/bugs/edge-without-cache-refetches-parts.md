# An edge without space fetched a whole part for each block

**Found by** an independent model's test of [the fix for downloads' memory](downloads-exhaust-node-memory.md), which caused it.

**How it showed.** With a full disk and 24 sites in different parts, an edge fetched 5 times the bytes that it served.

**Cause.** A block that was neither in memory nor in a file was fetched with its whole part, whose 16 blocks evicted the next blocks of the other downloads.

**Fix.** Such a block is fetched alone, and verified by the digest that the edge computed when it first had the part. The edge takes the first block of the response with that digest, so a core node of release 4 may send the whole part.

**Cost.** An edge without space can fetch a part twice: whole for its digests, and then block by block.

**Test.** `TestCacheWithoutSpaceFetchesSingleBlocks`.
