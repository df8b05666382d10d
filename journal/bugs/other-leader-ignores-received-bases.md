# A leader that had missed a cancelled build ignored its files

**Found by** an independent tester (a model), whose part was the fixes of the site engine.

**Symptom.** The corrected build sent 14 MB again that two connected peers stored.

**Cause.** Only a plan that the leader itself stored supplied small files as bases.

**Fix.** The leader copies a suspended plan of the same repository and platform from a holder.

**Cost.** LAN traffic for that plan's bundles.

**Test.** `TestSimulatedReleaseSequencesCostOnlyTheirMissingBytes`.
