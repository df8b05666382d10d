# A recovery waited for a removed node that it refused

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** All nodes were killed between the deletion of a node's record and the eviction of its member. They then waited for that node, although it ran.

**Cause.** The log still named the member, but the node list did not, so the node was neither dialed nor accepted.

**Fix.** A node accepts every member of the log from which it recovers, until it serves, and dials the nodes that call it. Only listed nodes establish a generation. With the rule of
[four nodes](four-nodes-wait-for-dead-node.md), the removed node is usually not needed.

**Cost.** None.

**Test.** `TestNodesRecoverBeforeTheEvictionOfARemovedNode`.
