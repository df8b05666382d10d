# Three limits of imports into Docker's containerd store (open)

**Found by** an independent tester (a model), testing one robot with Docker 26.1 and containerd 1.7. Release 2 has all three. None applies to Docker's classic store, or without `docker_address`.
No fix was written. Each needs containerd's own API, whose address Docker 26 does not report.

| Symptom | Cause | Test |
|---|---|---|
| A power loss while the tag moves leaves no tag until the agent runs | Docker deletes containerd's record, and then creates it | `TestKnownIssueContainerdStoreDeletesATagToMoveIt` |
| With Docker's `data-root` on another disk, an import uses `--min-free` | The agent measures Docker's directory, but the layers are in containerd's. Assuming `/var/lib/containerd` would stall a robot that has moved it | `TestKnownIssueImportIgnoresTheFreeSpaceOfContainerdsDisk` |
| After an update, `docker save` writes an archive without the base | The agent sends an existing layer as an empty file, which this store records as its blob. Sending the layer would copy the whole image for each update | `TestKnownIssueContainerdStoreSavesAnUpdateWithoutItsBase` |

The tests need `-containerd-store` and Docker 24 or later.
