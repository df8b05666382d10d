# An interrupted load kept its space in Docker's containerd store

**Found by** an independent tester (a model), testing the fixes of that store.

**Symptom.** After the agent or Docker restarted during a load, an import that had fitted stalled for space.

**Cause.** Docker deletes the lease of a load with the request's cancelled context. The lease then keeps the partial archive, or the partly unpacked snapshot, for a day.

**Fix.** The agent finds containerd's socket among that process's descriptors. It deletes each expiring lease that has a partial file with one of its layer names, or the blob or
snapshot of its unfinished layer. Deleting containerd's files instead would not find the snapshot.

**Cost.** One connection to containerd for each import. A partial archive of release 2, or in another namespace than `moby`, stays until its lease expires.

**Test.** `TestContainerdStoreReleasesOnlyTheLeasesOfItsInterruptedLoad`.
