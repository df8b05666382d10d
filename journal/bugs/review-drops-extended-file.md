# A review made an unsent file wait for an absent holder

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** In 2 of 5 runs, an unshared file of 9 MB waited while the uplink was idle.

**Cause.** A [limited plan](resumed-plan-delays-unsent-files.md) had taken that file from its list, but requested none of it. A review then limited the plan to its started files again.

**Fix.** Such a review rebuilds the list.

**Cost.** One more comparison after it, only while a holder is absent.

**Test.** `TestSimulatedReviewKeepsTheNextUnsharedFileOfALimitedPlan`.
