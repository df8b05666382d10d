# One full node failed a push during a restart

**Found by.** An independent tester (a model), in the part "nodes".

**How it showed.** A push failed with "disk is full" while one node was full and another restarted.

**Cause.** Any full node made the error one that no client retries.

**Fix.** The error has that code only if the nodes that are not full are too few for the quorum.

**Cost.** With one node full and one down, a push fails after its retries, not at once.

**Test.** `TestFullNodeFailsAWriteOnlyIfTooFewOthersHaveSpace`.
