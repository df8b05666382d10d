# `docker save` omitted an update's base under Docker's containerd store

**Found by** an independent tester (a model), testing one robot with Docker 26.1 and containerd 1.7.

**Symptom.** After an update, `docker save` succeeded, but its archive had an empty file for each lower layer.

**Cause.** The agent sent an existing layer as an empty file, which this store records as the layer's blob. containerd then collected the real blob with the first image.

**Fix.** The agent loads an OCI layout whose manifest names the real blobs, and omits them from the archive. It reads their sizes in
[containerd's directory](containerd-store-import-ignores-min-free.md). If one was collected, the next update is a new base, provided that all imports could still be replaced afterwards.
The first version had no such condition, and a second tester (a model) saw that base take the space of a release's other member (optional-base-blocks-release).

**Cost.** containerd keeps each layer's uncompressed archive, so an import permanently takes twice its size. It formerly did so until the base's own image was removed.

**Closed.** The agent replaces an import of release 2 as soon as a new base fits, without an update. That it needs this space is inherent: see [the verification of imports](../runtime-copies.md).

**Tests.** `TestContainerdStoreSavesAnUpdateWithItsBase`, `TestContainerdStoreReplacesABaseWithoutABlob`, `TestContainerdStoreReplacesNoBaseWithTheSpaceOfAnotherImage`,
`TestContainerdStoreRestoresTheBlobOfABaseOnceItFits`.
