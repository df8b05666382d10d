# A registry that pushes had filled served no new update

**Found by.** A developer (a model), who wrote tests for the documented limits.

**How it showed.** Once too few nodes had space above their reserve, a site stalled with `disk is full`, also for a rollback to a stored version.

**Cause.** Plans and bundles are stored as packs before they are served, and had the same limit as pushes.

**Fix.** They may use a quarter of the reserve, normally 512 MiB. Deferred encodings may not. A collection may use half, so it can still repack.

**Open.** Beyond that quarter, updates stall until a collection or added space. Serving a bundle without storing it would break resumption: another node, or a
job that exceeds its bounds, can encode other bytes, and only the stored record makes all nodes serve the same.

**Cost.** etcd and the index are sure of three quarters of the reserve outside of collections. The pack record and the write request have a new flag. A node of release 2 ignores it and refuses as before.

**Test.** `TestRegistryThatRefusesPushesStillServesNewUpdates`. `TestKnownIssueRegistryFarBelowItsReserveServesNoNewUpdate` shows what remains.
