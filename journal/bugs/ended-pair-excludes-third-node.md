# An ended pair kept ignoring the third node

**Found by** an independent tester (a model), part: nodes.

**How it showed.** A Raft port failed while two nodes formed a pair, and the third returned in a partial partition. Two minutes after all faults had
ended, three healthy nodes still served nothing. This was a regression of [the fix for a slow member of a pair](slow-pair-member-loses-push.md).

**Cause.** The node that handed over its log ended its pair, but stayed a witness that was fenced for it. Every recovery therefore dropped the third
node's report and proposed that pair, which the node refused.

**Fix.** Two reports never count as a complete pair if one says that its pair has ended. That only makes a recovery use more reports.

**Cost.** None.

**Test.** `TestEndedPairDoesNotExcludeTheThirdNode`.
