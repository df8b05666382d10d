# One slow disk blocked the recovery

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** After a restart of all nodes, each sync of the node that won the tie took 1.5 s. The registry stayed down.

**Cause.** That node's quorum probe of 1 s waited for its own syncs and always failed, so nobody joined it, and it started one generation after another.

**Fix.** A node that saves the fence much more slowly than a majority leaves the generation, once, to a node with the same log. If its log is the only newest one, it starts: the first voter needs no
probe, membership changes wait in proportion to the disk's commit time, and [another node takes over](raft-link-failure-blocks-recovery.md) from its copy.

**Cost.** None. With the only newest log on such a disk, the recovery took 105 s.

**Test.** `TestSlowDiskDoesNotBlockRecovery`.
