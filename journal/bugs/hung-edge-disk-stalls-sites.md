# A hung cache disk stalled all sites of an edge

**Found by** an independent model's test.

**How it showed.** With writes to the disk frozen, a build of 2 MB was at 0% after 150 s, and every health check passed.

**Cause.** The edge wrote a fetched part before it returned it, inside the load that all sites share. Reads had no timeout either.

**Fix.** Writes run in the background, one at a time, with 128 MiB waiting. A slow disk still delays fetches, so that it loses no part; after a wait of 2 s, writes are omitted until one ends.
A read that exceeds 2 s is replaced by a fetch, and no read starts until it ends. The build is ready after 6 s.

**Cost.** One rename for each part.

**Test.** `TestPartsAreServedWhileWritesOfTheCacheHang`, `TestPartsAreFetchedWhileAReadOfTheCacheHangs`.
