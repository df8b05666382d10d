# Releases to a large fleet fill the metadata's file and the heap

- **Found by** a run with 50,000 sites.
- **Symptom:** four releases left 930 MB of metadata, and a core node had 6.5 GiB of RSS. `/metrics` took over 3 s, and an idle node stalled for seconds.
- **Cause:** Raft's log was limited by entries and etcd's history by age, not by bytes. Slow releases wrote each site's status several times. A defragmentation for little gain blocked the node.
- **Fix:** limits in bytes, fewer and smaller records, and a higher threshold for defragmenting a large file. [The decisions and measurements](../metadata-budgets.md) have their own entry.
- **Tests:** `TestRaftLogInMemoryIsLimitedInBytes`, `TestLeaderCompactsOldHistoryRepeatedly`, `TestRecordsOfSitesAreCompressedOnlyFromFormat5`, `TestResultReplacesADeferredReportOfProgress`, `TestSparseDatabaseIsDefragmentedOnlyAfterItHasGrown`.
- **Cost:** a node that lags by over 64 MiB gets a copy of the database. In a large release, a robot is listed as updating up to 15 s later. Compactions take minutes.
