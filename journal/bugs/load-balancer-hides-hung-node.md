# A site behind a load balancer missed its node's failure

**Found by** the developer who fixed [the gaps between standby connections](standby-gap-hides-hung-node.md).

**Symptom.** If robots had one address for several nodes and their node hung, the next release was up to 90 s late.

**Cause.** The leader opened a standby connection only to another address.

**Fix.** A node of a larger cluster identifies itself to a site that has not dialed its own endpoint. The leader then dials the same address, up to five times, until another node answers.

**Cost.** Such a site now pays for a standby connection. If its address leads to only one node, it pays five handshakes for each session and relies on the heartbeat.

**Test.** `TestSiteBehindALoadBalancerLeavesAHungNode`.
