# A removed machine displaced the new node with its name

**Found by** an independent tester (a model), part: recovery fixes.

**How it showed.** Node c was removed, and added again at another address. The old machine booted, and the two evicted each other over 60 times in 25 s. With an external etcd, the old one recorded its address.

**Cause.** [The check for a running member](forgotten-node-displaces-restored-node.md) took the first answer for the name, which could be the old machine's. An external etcd had no check.

**Fix.** The check asks every address of the name. With an external etcd, a node exits at its start while a node of its name serves at the recorded address.

**Cost.** A node that has moved waits for one query of its old address. While the new node is stopped, the old machine counts as one that has moved.

**Test.** `TestNodeAtAnotherAddressDoesNotEvictARunningNodeOfItsName`, `TestNodeMovesOnExternalEtcdOnlyAfterItHasStopped`.
