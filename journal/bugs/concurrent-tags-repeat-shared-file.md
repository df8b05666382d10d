# Two tags downloaded their shared file twice

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** A 12 MB model of two tags cost 24 MB.

**Cause.** A plan that was discarded and created again had the same ID, and counted as compared although that result had been ignored.

**Fix.** Comparisons and reuses of a plan are forgotten whenever it is discarded, starts or stops.

**Cost.** One more comparison in those cases.

**Test.** `TestPlanThatIsDiscardedAndCreatedAgainIsComparedAgain`.
