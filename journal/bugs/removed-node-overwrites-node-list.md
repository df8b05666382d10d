# A removed node's list made an empty node refuse its peers

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** An empty node heard a removed machine first, and then refused both real nodes permanently.

**Cause.** It [adopted that list](damaged-node-list-blocks-recovery.md), and stored the nodes that it lacked as removed.

**Fix.** A list from a log or report records no removal.

**Cost.** None.

**Test.** `TestReportOfAFormerNodeRemovesNoNode`.
