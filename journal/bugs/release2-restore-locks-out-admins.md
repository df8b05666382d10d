# Release 2's restore command left no usable admin token

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** The snapshot had the restoring token as revoked. The upgraded node revoked it and suspended all others, so nobody could confirm them.

**Cause.** Only the current command checked its token.

**Fix.** The node refuses the step too. Its advice to create another token needed two further fixes: an unfinished restore took a token that was
created meanwhile for one of the snapshot's, and its repetition deleted such tokens and the revocations of that period.

**Cost.** One field.

**Test.** `TestNodeRefusesRestoreStepThatRevokesItsCaller`, `TestRepeatedRestoreKeepsRevocationsOfTheInterruptedOne`.
