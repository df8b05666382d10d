# A refused archive deleted a paused download

**Found by** an independent tester (a model), whose part was the site fixes.

**Symptom.** A load that lacked only inodes deleted every paused download and still failed. 11 MB crossed twice.

**Cause.** [Its eviction](cancelled-download-blocks-archive.md) ran for any shortage, and without a number of missing bytes it deletes all cancelled plans.

**Fix.** A load evicts plans only for a known number of missing bytes.

**Cost.** None.

**Test.** `TestArchiveThatLacksInodesKeepsACancelledDownload`.
