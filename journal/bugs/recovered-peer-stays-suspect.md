# A peer that had recovered stayed suspect

**Found by** an independent tester (a model), whose part was the registry.

**Symptom.** After a follower's pause of two seconds, its leader omitted it from probe replies until another peer changed. At an idle site that has no limit.
The registry takes an omitted robot for absent, and the answers to health queries use the same flag.

**Cause.** The mesh signalled the start of a suspicion, but not its end. The coordinator reads the members only after a signal.

**Fix.** Both are signalled.

**Cost.** One more read of the members for each recovery, within the spacing of a large site's signals.

**Test.** `TestChangedReportsTheStartAndTheEndOfASuspicion`, and `TestRemovedFollowerThatResumesIsListedAgain` with real agents.
