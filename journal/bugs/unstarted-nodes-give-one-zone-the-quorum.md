# Added nodes that had not started gave one zone the quorum

**Found by** an independent model's test.

**How it showed.** Three nodes in three zones grew to seven. All four were added, and the two of one zone started first. That zone had 3 of 5 voters without a warning, acknowledged a move
while it was cut off, and took the move with it when it was lost.

**Cause.** The zone rules counted unstarted nodes, which Raft and recoveries do not.

**Fix.** A node's first start is recorded only if that gives its zone no majority of the started nodes; `cluster status` says why it waits. `drain`, `remove`, `set-zones` and the warning apply their
rules to the started nodes too. A cluster that is already in that state is protected by the two zones of the [write quorum](../write-quorum.md), and its commands are not refused.

**Cost.** Nodes of one zone can wait for a node of another. `drain` waits up to 5 s while another node is unstarted, because a script may run it right after that node's start.

**Test.** `TestAddedNodeGivesItsZoneNoMajorityOfTheStartedNodes`, `TestUnstartedNodesSatisfyNoZoneRule`, and the model's scenarios `small-growth-*`.
