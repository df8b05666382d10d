# Each slow download held a copy of its part

**Found by** an independent model's test.

**How it showed.** Slow clients at different positions of a 2 GiB download took about 12 MiB each. A node of 8 GiB exited at 610 of them, which is 4% of its connection limit.

**Cause.** A stream kept its whole part of 16 MiB for the minutes that a site needs. The cache forgot an evicted part that was still referenced, so the next site loaded another copy, and nothing counted those bytes.

**Fix.** Parts are read in blocks of 1 MiB: on a core node the stored chunks, and on an edge verified ranges of the part's file. A credit holds its current and its next block.
A pool has one copy of each block in use, within a quarter of the memory limit, and further loads wait in turn. An edge fetches or verifies at most 32 whole parts at once.

| Rejected | Why |
|---|---|
| Counting references to whole parts | The same memory serves 64 positions, fewer than the sites of a first pull |
| Spilling parts to temporary files | It writes every byte to the disk that also has the metadata |
| A private copy of each stream's window | A release sends one part to thousands of sites, which would each have a copy |

**Cost.** An edge hashes a part twice when it first loads it. A core node verifies each chunk, and no longer the whole part too; the client verifies each segment.

**Tests.** `TestSlowDownloadsShareBlocksAndWaitForMemory`, `TestEvictedBlocksAreReadFromTheFileAndVerified`.
