# A node that was down during a removal accepted the removed node

**Found by** an independent tester (a model), part: nodes, by reading.

**How it showed.** Whenever it had no quorum, such a node accepted the removed node's certificate, even long after it had rejoined.

**Cause.** A list from a log or a report [marks no node as removed](removed-node-overwrites-node-list.md). The current list then equaled the stored one, so it marked none either.

**Fix.** The node stores the names that such a list drops. They count as removed once the current list lacks them too.

**Cost.** One field in the stored state.

**Test.** `TestNodeThatMissedARemovalRefusesTheRemovedNode`.
