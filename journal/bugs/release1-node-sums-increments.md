# A node of release 1 added up the increments of an uplink count

**Found by** an independent tester (a model), in the part "late fixes". It was a regression of 3439872.

**How it showed.** That node reported 111 MB for a download of 20 MB through an upgraded node.

**Cause.** Each increment holds a site's whole count, and release 1 takes each record for another node's.

**Fix.** No increment is saved while a node runs release 1. Until its upgrade, a crash of all nodes can still lose a minute of counts.

**Test.** `TestNoIncrementIsSavedWhileANodeRunsRelease1`.
