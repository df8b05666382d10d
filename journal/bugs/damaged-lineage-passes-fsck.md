# A running node did not check its lineage and its pair

**Found by** an independent tester (a model), part: cluster.

**How it showed.** Like [a malformed page](malformed-page-passes-fsck.md): a flipped bit in either setting passed `wisp fsck`, and stopped the registry when two nodes later formed a pair.

**Cause.** Only a stopped node decoded them.

**Fix.** Both are constant within a generation, so a scrub compares them with their values at the member's start. That also finds a damaged key.

**Cost.** None.

**Test.** `TestScrubFindsDamagedFilesOfARunningMember`.
