# A rotation stranded a stopped node of release 3

**Found by.** An independent model's review.

**How it showed.** The node did not start with its new directory until it was upgraded.

**Cause.** The command checked only the nodes that answered.

**Fix.** The status has the recorded format of an unreachable node, and the command refuses the rotation. That leaves out replaced nodes, whose records keep the old format until they start; an independent model's test found that they blocked the rotation.

**Cost.** A lost node of release 3 must be removed or replaced before a rotation.

**Test.** `TestClusterOfRelease3GetsOwnKeysWithItsFirstRotation`.
