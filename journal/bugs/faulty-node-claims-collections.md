# A faulty node could claim every scheduled collection

**Found by.** An independent tester (a model), as a lead from reading the code.

**How it showed.** Only in a Go test: a node whose collections fail claimed the next one as soon as it was due.

**Cause.** The first node to poll claims a collection, and the nodes poll in a constant order.

**Fix.** After a failure, a node leaves the next collection to the others for 30 s.

**Cost.** If all nodes have failed, the next collection starts 30 s later.

**Test.** `TestNodeWithAFailedCollectionLeavesTheNextToOthers`.
