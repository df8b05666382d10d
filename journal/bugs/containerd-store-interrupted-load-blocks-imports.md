# An interrupted load blocked imports into Docker's containerd store

**Found by** a developer (a model), reading containerd's source.

**Symptom.** With the partial file of an interrupted load in containerd, each import of a smaller layer failed with "unable to resume write".

**Cause.** containerd names a partial file after the archive's member, keeps it until its lease expires after a day, and does not truncate it for a write of another size. Each archive used the same names.

**Fix.** A layer's name includes its size, and `index.json` is padded to a constant size. A member of equal size fails once, which removes the partial file.

**Cost.** None. [Another fix](interrupted-load-keeps-disk-space.md) frees the space of a partial layer.

**Test.** `TestContainerdStoreImportsASmallerLayerAfterAnInterruptedLoad`.
