# A node that was cut off held a push for over 5 s

**Found by** the `slow-failover` schedule, on saturated CPUs.

**How it showed.** A push that had just reached a node when it lost its peers took 5.2 to 5.7 s.

**Cause.** It was attributed to the load, but the timeouts left no margin. A pack write needs 1.75 s to find the other nodes silent, and then retries for 3 s. Reads wait for up to 4 s.

**Fix.** A node that has had no leader for 2 s sends the clients of its running requests to another node, as a slow node does. A node that is forming a pair keeps them.
In 12 partitions each, run side by side on a loaded machine, the slowest request took 3.3 to 5.5 s before, three times over 5 s, and 2.2 to 4.3 s afterwards.

**Cost.** An election of over 2 s repeats the running uploads and encoding jobs.

Still open: when a node of a pair restarts, both write the whole database, one after the other. Pushes resumed 0.6 to 2.3 s after the start with a small database, and [need over 5 s at 54 MB](../slow-nodes.md#restarting-a-member-of-a-pair).
The running node cannot admit the other into its generation, because that needs the vote which the restart has ended.

**Test.** `TestMemberWithoutALeaderEndsItsRunningRequestsOnce`, `TestKnownIssueRestartInAPairKeepsTheDatabaseOfTheRunningNode`.
