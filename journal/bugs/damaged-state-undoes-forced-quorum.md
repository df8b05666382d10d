# A damaged state file undid a forced quorum

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** With one flipped bit in `gate-state.v1`, the forced node joined the returning pair.

**Cause.** The join compared the source only with the stored [epochs](returning-pair-undoes-forced-quorum.md), not with that of the node's own log.

**Fix.** It compares with both.

**Cost.** None.

**Test.** `TestForcedNodeWithoutItsStoredStateDoesNotJoinThePair`.
