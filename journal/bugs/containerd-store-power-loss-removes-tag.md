# A power loss removed a tag under Docker's containerd store

**Found by** an independent tester (a model), testing one robot with Docker 26.1 and containerd 1.7.

**Symptom.** A power loss while the tag moved left no tag until the agent ran.

**Cause.** Docker's tag endpoint deletes containerd's record, and then creates it.

**Fix.** The agent moves a tag by loading an OCI index that names the existing manifest, for which Docker updates the record in one transaction.
If that load fails twice, as on a full disk without a reserve, it uses the tag endpoint, because a rollback must not wait. It also does so for the only tag of a user's image, which a load would delete.

**Cost.** A move writes a blob of 16 KiB, which containerd collects.

**Tests.** `TestContainerdStoreMovesATagWithoutDeletingIt`, `TestContainerdStoreRollsBackOnAFullDisk`.

**Closed.** Records are now updated through containerd's API, without a load or a fallback (`TestContainerdStoreMovesATagWithoutALoad`,
`TestContainerdStoreKeepsAUsersImageThatLosesItsOnlyTag`): see [the verification of imports](../runtime-copies.md).
