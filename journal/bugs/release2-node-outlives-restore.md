# A node of release 2 keeps serving after a restore

**Found by** an independent tester (a model), part: cluster, as release2-node-outlives-restore.

**How it showed.** With an external etcd, a node of release 1 or 2 was paused or cut off during a restore. Afterwards it served the old tags, and acknowledged writes that the restored cluster lacked.

**Cause.** Those releases ignore [the key of the current instance](external-etcd-replaced-node-serves-old-tags.md). The restore raised their format version, which they read only at their start.

**Fix.** The restore's first transaction instead adds an undecodable record to their tables of tokens and tags. Their mirrors stop at that revision. Each request waits for the mirror of the tokens,
each tag watch ends when that of the tags falls behind, and a start loads both. No existing record changes. A node of this release deletes the two records once the operator selects the old cluster again.

An independent tester (a model) then selected the restored cluster once more, and a node of release 2 served (reselected-restore-leaves-release2-node). A node of any other instance
now writes the records again when it finds its instance selected.

**Cost.** Such a node refuses a request only after 15 s, and still answers `/readyz`, which reads no record. A request that it authenticated before the restore began can still finish, like any write between the snapshot and the restore.

**Test.** `TestRestoreDisablesAnUnreachableNodeOfAnEarlierRelease` pauses the binaries of both releases, restarts them, and returns to the old cluster.
It replaces a test that imitated release 2 with this release's store, and one that only read the format version.
