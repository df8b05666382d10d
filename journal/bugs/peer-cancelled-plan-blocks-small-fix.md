# A peer's cancelled download blocked or delayed a small update

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** A leader that had missed a rolled-back download copied all of it from a peer before a 200 KB update: 45 s on a slow LAN, and forever without the disk space.

**Cause.** The received files of a cancelled build were possible delta bases, however small the update.

**Fix.** A plan of at most one window uses them only if the leader stores them, or if the registry estimates that they save more than 64 KiB. The same kind of tester showed that without the estimate, an edit of such files cost 803 KB instead of 8.

**Cost.** An update that gains from the copy still waits for it.

**Test.** `TestSimulatedSmallUpdateCopiesNoCancelledPlanFromPeers`, `TestSmallEditUsesTheCancelledDownloadOfAPeer`.

**What remains.** Larger updates were [fixed later](later-updates-repeat-cancelled-manifest.md).
