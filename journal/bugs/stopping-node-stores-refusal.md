# A stopping node stored its cancellation as a soak's refusal

**Found by** repeated runs of a test under `-race` on a loaded machine.

**How it showed.** `TestNodeTakesOverAQuestionOnlyOnceItsRenewalsHaveEnded` failed in 14 of 48 runs of release 4.

**Cause.** The controller relied on a write to fail once its context had ended, but the embedded etcd can still commit it.

**Fix.** The controller checks its context before it begins a stage or stores a refusal.

**Cost.** None.

**Test.** The same one, unchanged.
