# A compaction failed a long listing

Found by a reading of the code.

**How it showed.** It was not seen on real processes. A listing of more than 10,000 records failed if etcd compacted its revision
between two pages.

**Cause.** Later pages read the revision of the first.

**Fix.** The listing starts again as a single page, which no compaction can interrupt. A caller that demands a compacted revision
still fails.

**Cost.** That response holds the whole table.

**Test.** `TestListingSurvivesCompactionBetweenPages`.
