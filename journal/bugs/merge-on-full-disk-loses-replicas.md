# A merge beside a full disk lost replicas

**Found by.** An independent model's test.

**How it showed.** With one of three nodes full, a collection replaced small packs that had three replicas with a merged pack that had two.

**Cause.** A merged pack needed only the write quorum.

**Fix.** A merged pack becomes live only with all its replicas, and the merge is skipped if the nodes' free space shows that it cannot get them.

**Cost.** Nothing is merged while a failure domain is full or down.

**Test.** `TestCollectionMergesNothingWhileOneDiskIsFull`, `TestMergedPackNeedsAllItsReplicas`.
