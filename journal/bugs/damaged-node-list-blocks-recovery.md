# A damaged node list blocked the recovery

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** After a node's replacement, one flipped bit in `gate-state.v1` made the node with the newest log wait for the removed node.

**Cause.** The node fell back on the nodes of its original configuration.

**Fix.** A starting node takes the list from its own database, and from the report of a newer log. It does not count by the union of lists, which would wait for removed nodes.

**Cost.** None.

**Test.** `TestLostNodeListIsReadFromTheLog`.
