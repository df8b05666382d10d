# A node of a replaced cluster serves old tags (open)

**Found by** an independent tester (a model), part: cluster, by reading. A Go test reproduces it; it was not run with separate processes.

**Symptom.** Three nodes with an external etcd were stopped, and a backup was restored into a new cluster in the same etcd. One old node then restarted with its
old configuration. It resolved a tag to the version from before the restore, although the new cluster had acknowledged a later push. It also acknowledged
tag moves, with the old cluster's sequences. With the embedded etcd, the same node finds no quorum.

The manual's procedure allows this: it stops the old nodes, but their systemd units stay enabled. Clients are affected if they still have that node's endpoint.

**Cause.** [A restore uses a new key prefix](external-etcd-refuses-restore.md), and nothing marks the old one as replaced. The quorum is the etcd's, so a node needs no peer.

**Remedy.** Disable the old nodes' services, or erase their node directories.

**Sketch of a fix**, not attempted. The first step of a restore writes its resolved instance ID to one key for the cluster ID, outside every instance's prefix. Note that
the prefix of the empty ID contains all others. A node with another ID refuses to start. Reads and transactions compare the key too, which fences running nodes.

- `ResolveInstanceID` must not write the key. A move that starts with unmounted disks also selects a new prefix, and must be able to return (`TestRefusedStartKeepsTheInstanceIDOfThePacks`).
- The old keys must stay, with a way to select them again: a trial or abandoned restore would otherwise disable the working cluster permanently.
- Nodes of releases 1 and 2 would ignore the key.

**Test.** `TestKnownIssueReplacedNodeServesOldTagsFromExternalEtcd`.
