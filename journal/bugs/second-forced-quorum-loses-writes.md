# The earlier of two forced quorums won

**Found by** an independent tester (a model), whose part was leads from reading the code.

**Symptom.** Node a was forced and failed. Nodes b and c were forced, and acknowledged a push. When all three started, the push was gone.

**Cause.** An override added a constant to the generation, so overrides were ordered by their count and then by random bits.

**Fix.** The epochs of [the returning pair](returning-pair-undoes-forced-quorum.md). Overrides that share no node can be ordered only by the clock, so the losing log is kept.

**Cost.** None beyond that fix.

**Test.** `TestLaterForcedQuorumWins`.
