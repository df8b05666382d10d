# A change of addresses does not find the metadata in an external etcd

**Found by** an independent tester (a model), part: nodes.

**How it showed.** After `init --keys-from` with new addresses, every node exited with "the metadata has no record of this node's packs". Nothing was
deleted. This is a regression of [the fix for restores](external-etcd-refuses-restore.md).

**Cause.** `--keys-from` serves both restores and moves, and always generates a new `instance_id`, which is part of the key prefix.

**Fix.** Only the data directories tell the two apart. The first node that starts with a new `instance_id` records in the etcd which prefix it stands for: the one
that its data directory, or that of a running peer, was used with, or else a new one. All nodes follow that record, also those that are added later.

`init --keys-from` and `cluster add` also dropped `keep_original_layers`, silently; they copy it. They still omit `external_etcd`: it names files of one node, programs
that follow the manual append it and would get a duplicate table, and a node with packs refuses to start without it.

**Cost.** One key in the etcd and one file on each node. If a moved cluster's first node has an empty disk and no peer runs, that equals a restore: the nodes with
packs then refuse to start until `init` is repeated.

**Test.** `TestExternalEtcdKeepsMetadataForAMoveButNotForARestore`, `TestEmptyNodeWithANewInstanceIDJoinsItsRunningPeers`, `TestNewConfigurationsKeepOriginalLayersIfANodeDoes`.

**Closed.** External etcd is [removed](../removals.md).
