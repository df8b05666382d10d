# A leader without Raft links to some followers stayed

**Found by** an independent model's test of [the fix for partial partitions](partial-partition-gives-one-zone-the-quorum.md), which caused it.

**How it showed.** With only the Raft port blocked between the leader and two of four followers, those two refused every request. In release 4 they rejoined until the leader changed.

**Cause.** The followers now keep their members, and the leader hands over to a node that reaches more nodes. But that count had only the answers at the client port.

**Fix.** It omits a member to which etcd's transport has no active connection.

**Cost.** None.

**Test.** The case `withoutRaftLink` of `TestLeaderYieldsToANodeThatKeepsReachingMoreNodes`.
