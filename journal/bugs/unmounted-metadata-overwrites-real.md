# Empty metadata overwrote the mounted disks

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** All nodes started without their metadata disks, and exited as documented. Mounting the disks one node at a time then erased all three.

**Cause.** The nodes established a generation on the empty directories before the pack check refused them, and each restart raised it. Logs were compared only by
generation, although these logs did not descend from each other.

**Fix.** Reports, fences and logs carry the history ID that the pack store already recorded (`cluster/lineage.go`). A log with another ID, or with none beside one
that has an ID, counts as an empty disk. A node never joins another history, and no generation starts while a node serves one. Metadata of release 1 has no ID; it outranks
metadata without versions or tags, and is kept in `etcd/replaced/` if another generation replaces it.

A bounded model (3 nodes, atomic Raft and fences, 3 or 4 recoveries) keeps the write and recovers unaided with unmounted disks, a disk from before a restore, and an
interrupted first start. It rejected two simpler rules. Following the majority's history overwrites disks that are mounted one at a time. Without taking the ID from
a report of the same generation, an interrupted first start never recovers. Five nodes, release 1 and mixed releases are not in the model.

**Cost.** New optional fields between nodes, a key in the database and `lineage.json` beside it. A node of another history waits for the operator. Nodes of release 2 are
compared by generation, so the protection is complete only when all nodes are upgraded.

**Test.** `TestEmptyMetadataNeverReplacesMountedDisks`.
