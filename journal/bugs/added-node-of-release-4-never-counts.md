# An added node of release 4 never counted for writes

**Found by** a model that compared [the mark of a joining node](added-node-stops-serving-registry.md) with the code of release 4.

**How it showed.** By reading, and in a test that sets the mark on a voter. Three nodes of mixed releases grow to five with nodes of release 4. If an upgraded node first sees them answer, it marks them as joining, and they stay so until their upgrade.
Upgraded nodes then take two of five for a write quorum, and refuse requests while two of the first three are down.

**Cause.** Only the added node cleared the mark, by rewriting its record. Release 4 drops the field when it reads the record, finds no difference, and writes nothing.

**Fix.** Every upgraded node clears the mark of a node that reports itself as a voter. That only counts more nodes, as the recovery model does from their first answer.

A node of release 4 can also see the first answer itself, or rewrite a marked record. The added node then counts before it has joined, which can delay writes but loses none.

**Cost.** One status request a second from each node to a node that is joining.

**Test.** `TestVoterThatLeavesItsRecordMarkedAsJoiningCountsForWrites`.
