# An import used `--min-free` on containerd's disk

**Found by** an independent tester (a model), testing one robot with Docker 26.1 and containerd 1.7.

**Symptom.** With Docker's `data-root` on another disk, an import used `--min-free` on containerd's.

**Cause.** The agent measured Docker's directory, but the layers are in containerd's. The reserve for rollbacks and the check for oversized xattrs had the same mistake.

**Fix.** Docker 26 reports neither containerd's directory nor its socket. The candidates are the directories of the databases that containerd processes have open, and the default.
The agent selects the one with the manifest of one of its imports. Before the first import it loads and removes an empty image for that purpose.

**Cost.** One scan of `/proc` for each import and tag change.

**Closed.** An agent that cannot see containerd's directory imports nothing, and two flags name it: see [the verification of imports](../runtime-copies.md).

**Tests.** `TestContainerdStoreKeepsMinFreeOnContainerdsDisk`, `TestHiddenContainerdStoreGetsNoImportUntilItsDirectoryIsSet`.
