# fsck waited for a hung disk

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** With one node's filesystem frozen, `wisp fsck` never returned.

**Cause.** The check of the metadata waited for every node, without a timeout.

**Fix.** A node abandons its scrub when the probes of [the hung log](hung-log-stalls-clients.md) are overdue, or after a time that grows with the database, and is listed as not verified. Its
[pack check](hung-pack-disk-stalls-clients.md) ends too.

**Cost.** None.

**Test.** `TestHungMemberLeavesClientsAndChecksToOthers`.
