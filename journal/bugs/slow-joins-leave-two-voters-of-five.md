# Two of five nodes acknowledged a write

**Found by** an independent model's test. A model's review found the case of one voter of three, after `cluster replace` during a rejoin.

**How it showed.** Three of five nodes restarted 5 s apart, copied the database slowly, and were then cut off. The other two acknowledged `tag set`.

**Cause.** A node's vote is removed before it copies the database, with no lower limit. `confirmState` asked one other node, and none if the member was the only voter.

**Fix.** A write needs a [write quorum](../write-quorum.md), whatever the voters are.

**Cost.** Writes wait for the joins, where two nodes used to continue. A recovery after such a period still needs all nodes that were members.

**Test.** `TestVotersWithoutAWriteQuorumAcknowledgeNothing`, `TestForcedQuorumIsExemptUntilItHasHadAWriteQuorum`, and the model's scenarios `small-restarts-*`.
