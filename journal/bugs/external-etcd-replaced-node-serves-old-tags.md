# A node of a replaced cluster serves old tags

**Found by** an independent tester (a model), part: cluster, by reading.

**Symptom.** Three nodes with an external etcd were stopped, and a backup was restored into a new cluster in the same etcd. One old node then restarted with its
old configuration. It resolved a tag to the version from before the restore, although the new cluster had acknowledged a later push. It also acknowledged
tag moves, with the old cluster's sequences. With the embedded etcd, the same node finds no quorum.

The manual's procedure allows this: it stops the old nodes, but their systemd units stay enabled. Clients are affected if they still have that node's endpoint.

**Cause.** [A restore uses a new key prefix](external-etcd-refuses-restore.md), and nothing marks the old one as replaced. The quorum is the etcd's, so a node needs no peer.

**Fix.** The first step of a restore writes its key prefix to the key `current-instance` of the cluster ID. That replaces every instance that is older than the key.
Each read and transaction compares the key's revision, so a replaced node waits at its start, and refuses requests if it was paused or cut off.

- Resolving an instance ID does not write the key: a move that starts with unmounted disks also selects a new prefix, and must be able to return.
- A trial restore must not disable a working cluster. It is refused while a node of that cluster answers. The old keys stay, and writing their prefix to the key selects them again.
  At first only the last restored cluster was asked, and a tester (a model) disabled one that had been filled by pushes (restore-disables-running-cluster). Every instance in the etcd is now asked (`TestRestoreIsRefusedBesideARunningClusterThatWasNeverRestored`).
- Releases 1 and 2 ignore the key, and need [another fix](release2-node-outlives-restore.md).

The same tester suspected two mistakes in `etcd-instance`, and both reproduced. A restored node without the file made a move select the metadata from before the restore; a move now never records a
replaced instance. And a configuration without `instance_id` left an outdated file in place; it now writes the empty ID.

**Cost.** One comparison in each request to an external etcd, without another round trip. A cluster of release 1 or 2 that returns after an abandoned restore must be upgraded.

**Test.** `TestReplacedNodeDoesNotStartOnExternalEtcd`, `TestRestoreFencesARunningNodeUntilTheOperatorSelectsIt`, `TestMoveDoesNotSelectReplacedMetadata`,
`TestConfigurationWithoutInstanceIDReplacesTheSavedOne`. Separate processes showed the same for a restarted and a paused node, and for a restarted one of release 2.
