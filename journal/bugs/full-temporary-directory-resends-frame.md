# A full TMPDIR cached an update without its delta

**Found by** an independent model's test.

**How it showed.** An edit of a zstd file of 7 MB cost every site 6.3 MB instead of 2 KB, also after the space returned.

**Cause.** Three arenas had no directory, and the analysis of a stream, the encoder and the planner took `ErrTemporaryFile` for a property of the content.

**Fix.** Measuring a frame needs no temporary file, and the others are in the data directory. The error cancels the encoding or the search at the one function that records fallbacks, so the job passes to the next node. If no node has space, the record of the cheaper result is provisional: a collection removes it once no lease needs it.

**Cost.** Between two collections, sites still get a provisional result.

**Test.** `TestLargeFrameUsesOnlyTheGivenDirectory`, `TestFailedTemporaryFileFailsTheEncoding`, `TestFullDiskFallsBackOnlyAsALastResort`.
