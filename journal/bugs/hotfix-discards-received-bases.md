# After a hotfix, a rolled-back build supplied no bases

**Found by** an independent tester (a model), whose part was the fixes of the site engine.

**Symptom.** After a rollback and a one-byte hotfix, the corrected build sent 15 MB of received small files again.

**Cause.** A finished download took the series from the record of the cancelled plan.

**Fix.** That record keeps its series, and is marked as stale. Its files remain bases for plans of more than one window.

**Cost.** While robots keep the cancelled plan, such an update costs that build's manifest diff and three round trips.

**Test.** `TestSimulatedReleaseSequencesCostOnlyTheirMissingBytes`.
