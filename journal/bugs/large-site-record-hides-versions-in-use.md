# A site's reports were discarded above 768 KiB

**Found by** an independent model's test.

**How it showed.** 34 robots with 64 long references each appeared as never reported, and `wisp gc` deleted the 34 versions that they ran.

**Cause.** `saveTransaction` dropped all pending reports of a site whose record exceeded the limit, although a leader does not repeat them. Retention took the stored record for complete.

**Fix.** A record above 32 KiB is compressed, which stores each name and shared digest about once. Reports that still do not fit stay queued, and the record names their robots, which count as outdated.
Retention fails while it names one. Backups and collections without a policy continue.
Several keys for one site would remove the limit, but every reader would have to join them at one revision, for sites with over 20,000 distinct versions.

**Cost.** Each node decompresses each write of such a record. Compression starts once all nodes have format 5.

**Tests.** `TestSiteWithLargeStatesKeepsItsVersionsInUse`, `TestReportsThatDoNotFitStopRetentionUntilTheyDo`, `TestRetentionDeletesNothingWhileAReportIsUnsaved`.
