# An old node of release 2 evicted the restored node of its name

**Found by** an independent tester (a model), part: recovery fixes.

**How it showed.** In a restore, node a got a new machine. The old a then booted with release 2, and evicted the new one 95 times in 15 s. Once upgraded, it recorded its own address.

**Cause.** Nodes are admitted by name, and the joining node compares the histories. Release 2 does not.

**Fix.** An admission from another Raft address is refused while the member that it would replace answers as running.

**Cost.** A node that has moved can wait 2 s longer for its admission. While the new node is stopped, the old one can still join, like a node that has moved.

**Test.** `TestNodeAtAnotherAddressDoesNotEvictARunningNodeOfItsName`.
