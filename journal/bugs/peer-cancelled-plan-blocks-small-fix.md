# A peer's cancelled download blocked or delayed a small update

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** A leader that had missed a rolled-back download copied all of it from a peer before a 200 KB update: 45 s on a slow LAN, and forever without the disk space.

**Cause.** The received files of a cancelled build were possible delta bases, however small the update.

**Fix.** A plan of at most one window uses them only if the leader stores them.

**Cost.** Such an update may send its edited small files whole.

**Test.** `TestSimulatedSmallUpdateCopiesNoCancelledPlanFromPeers`.

**What remains.** Larger updates were [fixed later](later-updates-repeat-cancelled-manifest.md).
