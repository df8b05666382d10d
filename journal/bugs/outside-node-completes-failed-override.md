# A node outside a failed override established it

**Found by** an independent tester (a model), part: cluster.

**How it showed.** An override of a and b failed, and the other four of five nodes acknowledged a push. Then e reached only a, and their epoch erased it.

**Cause.** Any voters counted toward the size of the override.

**Fix.** A minority must include every node of the override. Still open: a majority of all nodes that joins within 10 minutes establishes it too, even after the command is cancelled.

**Cost.** If a node of an override fails, the command must be repeated.

**Test.** `TestOutsideNodeDoesNotReplaceANodeOfAnOverride`.
