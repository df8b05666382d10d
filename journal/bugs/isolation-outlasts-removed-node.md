# An isolation outlasted the removal of its node

**Found by** reading the code against changes of the list of nodes, which neither model has.

**How it showed.** Node c fails, a and b form a pair, and the operator adds d and removes c. While a or b kept running, it refused every later pair.
With a fourth node, a lost quorum was not recovered: a and b still reported their pair, so the other reports were dropped.

**Cause.** An isolation ended only with the admission of a member that had the isolated node's name.

**Fix.** It ends with the admission of any third member, and a later isolation conflicts with it only if the pair differs.

**Test.** `TestPairFormsAfterTheIsolatedNodeIsReplaced` and `TestFormerPairRecoversWithAddedNodes`.
