# Two running nodes could not form a pair after a handover

**Found by** an independent tester (a model), part: cluster.

**How it showed.** While two nodes formed a pair, the third answered briefly, and one of the two [handed over its log](slow-pair-member-loses-push.md). The third failed again, and the two never regained a quorum.

**Cause.** The handover ends the log's pair, after which the node refused every fence for a pair.

**Fix.** A witness ignores that marker. Only a generation of all nodes relies on it, and the fence of such a generation ends the witness before it reports. A restart ends it too.
Once such a fence has reached them, the two need the third node's report as in any recovery, because they cannot exclude that it started a generation.

**Cost.** The two can wait up to 30 s, until the log is no longer withheld.

**Test.** `TestWitnessesFormAPairAfterAHandover`.
