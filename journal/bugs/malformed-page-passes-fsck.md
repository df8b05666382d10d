# A running node accepted a page that it refused once stopped

**Found by** an independent tester (a model), part: cluster.

**How it showed.** One bit of a page header flipped. Scrubs and `wisp fsck` succeeded. When another node failed, the two others stopped to form a pair, found the damage, and stayed down.

**Cause.** Only the verification of a stopped or received database checked its pages. A running node read all records, which does not use every field of a header.

**Fix.** Scrubs and the sender of a copy check the pages of a read transaction too.

**Cost.** One more pass over the cached file in each.

**Test.** `TestRunningMemberFindsAMalformedPage`. `TestIntactDatabasePassesVerificationUnderLoad` now includes the pages.
