# A partial partition gave one zone the quorum

**Found by** an independent model's test, and by the history check in 3 of 10 `bridge` episodes.

**How it showed.** Five nodes ran in zones of 2, 2 and 1. The leader's zone lost its route to the other large zone, and later that to the third. It kept acknowledging `tag set`,
while the other three nodes refused requests. After the zone's loss, `force-quorum` returned the tag to its earlier version.

**Cause.** A voter that heard no leader for 10 s, but reached any serving node, replaced its member with a learner. That learner could not reach the leader either, and was never promoted.
The voters shrank to three, two of them in one zone, and a write needed only Raft's commit and one other node's checksum.

**Fix.** A write needs a [write quorum](../write-quorum.md). A member without a leader is replaced only after it has reached the leader's Raft port for all of the 10 s.
A leader hands over to a node that has reached more nodes in three consecutive comparisons, so that all nodes serve again.

The first idea was to probe the port once, when the timer expires. But a link that has just returned passes that probe before Raft has reconnected, and both nodes of the zone would give up their votes together.

**Cost.** See the write quorum. A node without a leader makes one TLS handshake a second. The handover sees only the client ports: nodes that lack only the Raft link refuse requests until it returns.

**Test.** `TestVoterWithoutALeaderRejoinsOnlyIfItReachesTheLeader`, `TestLeaderYieldsToANodeThatKeepsReachingMoreNodes`, and the model's scenarios `small-partition-*`.
