# A wipe detached the update lock

**Found by** an independent tester (a model), whose part was earlier testers' leads.

**Symptom.** After `wisp wipe`, hooks ran while a container held the bind-mounted lock.

**Cause.** The wipe deleted the lock file, and the agent created another.

**Fix.** A wipe keeps that file, and is refused while the lock is held.

**Cost.** None.

**Test.** `TestUpdateLockOutlastsAWipe`.
