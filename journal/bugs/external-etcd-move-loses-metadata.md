# A change of addresses does not find the metadata in an external etcd

**Found by** an independent tester (a model), part: nodes.

**How it showed.** After `init --keys-from` with new addresses, every node exited with "the metadata has no record of this node's packs". Nothing was
deleted. This is a regression of [the fix for restores](external-etcd-refuses-restore.md).

**Cause.** `--keys-from` serves both restores and moves, and always generates a new `instance_id`, which is part of the key prefix.

**Fix.** Open, and not attempted. A used data directory could keep its instance ID, but nodes that are added later must get it too. The earlier fix
stays, because without it no backup can be restored into the same etcd.

**Cost.** None.

**Test.** `TestKnownIssueMovedClusterFindsNoMetadataInItsExternalEtcd`, which also checks the remedy.
