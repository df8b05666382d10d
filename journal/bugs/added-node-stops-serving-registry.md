# Added nodes raised the write quorum before they had joined

**Found by** an independent model's test of [the write quorum](../write-quorum.md), which caused it.

**How it showed.** Three nodes grew to seven, and a firewall blocked the new Raft ports. Every request failed with `no quorum`, and neither `drain` nor `force-quorum` worked. One slow join beside a dead node did the same.

**Cause.** A node counted from its first answer, although it could confirm nothing until it had copied the database.

**Fix.** Its record is marked as joining from that answer until the node itself rewrites it, which needs the metadata. The write quorum omits such nodes. A recovery counts them as before, and does not rely on the write quorum.
Admitting a learner while it is unstarted was rejected: it changes the authorization of nodes and the end of a pair, which the model would have to cover first.

**Cost.** Until it has joined, a node adds nothing to the tolerance of failures. An added node of release 4 counts [once it votes](added-node-of-release-4-never-counts.md).

**Test.** `TestAddedNodesCountOnlyOnceTheyHaveJoined`.
