# Another tag's update deleted a paused download

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** 13.7 MB of a 20 MB file crossed again after `rollout resume`.

**Cause.** Any finished download deleted all plans that no robot requested.

**Fix.** A robot keeps the started plans of its 8 latest cancelled updates for 30 days, unless an update lacks disk space. Deleting by repository was rejected: a canary and a stable tag share one.

**Cost.** Disk space on robots, and about 120 bytes in the lease for each such plan, which also keeps its bundles in the registry.

**Test.** `TestSimulatedReleaseSequencesCostOnlyTheirMissingBytes`.
