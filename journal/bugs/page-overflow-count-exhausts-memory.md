# A damaged page header exhausted a node's memory

**Found by** an independent tester (a model), part: cluster.

**How it showed.** A high bit of the overflow count flipped in the last page of a running node's database. Its next commit never returned, and the node passed 4 GiB in 50 to 75 s.

**Cause.** bbolt adds each overflow page to its free list, and panics only if it meets a free one. No scrub can precede every commit, and that list cannot be replaced or interrupted.

**Fix.** A node restarts if its member has hung for 10 s, and its heap has grown by 1 GiB since. It then copies the metadata from another node.
A hang alone does not suffice: nodes whose disks pause together would lose their quorum for good while the third is down.

**Cost.** A node whose disk hangs while it starts a large encoding job may restart too.

**Test.** `TestNodeRestartsOnlyIfItsHeapGrowsWhileItHangs` covers the rule. The commit itself was run only with separate processes, because it cannot be stopped.
`TestRunningMemberWatchesItsHeap` shows that a member applies the rule.
