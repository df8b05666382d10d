# Nodes of release 4 refused a later snapshot only after its packs

**Found by** an independent model's test of the raise to metadata format 5, which caused it.

**How it showed.** The command uploaded every pack to nodes of release 4, failed, and left a restore unfinished, so the cluster refused writes.

**Cause.** The command compared the nodes with format 4, the only one that a snapshot could need until then.

**Fix.** It compares them with the snapshot's format before it writes.

**Cost.** None.

**Test.** `TestLaterSnapshotIsRefusedBeforeAnyWrite`.
