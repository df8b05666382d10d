# Avoiding a slow node

The first measurement on separate machines found two stalls that tag commands alone had hidden. The `slow-failover` schedule reproduces both.

| Fault | Before | Change | After |
|---|---|---|---|
| One disk at 20 IOPS | Pulls took 24 and 39 s. Clients left the node, but the others still gave it a third of the encoding jobs | A slow node refuses jobs as it refuses clients | 2.9 s |
| 500 ms of delay at one node | Pushes and pulls stalled for up to 18 s in the schedule | The round trip to a majority, taken from the checksum comparison, makes a node slow as a commit does | 4.2 s |

The first version required the faster nodes to have had no slow commit for 30 s, as the rule for disks does. A slow link soon after another
node's slow disk then went unnoticed (16 s). The round trip also excludes the time that a follower needs to reach the revision, which would make every leader look slow under load.

Hedging a TCP handshake after 100 ms instead of 250 lowered the longest `tag get` beside a silent node from 0.32 s to 0.19 s.

Forming a pair, and restarting one of its members, became 2 s slower between 1,000 and 2,000 pushes. Each rewrites the metadata database; that cause was not profiled.

With one node at a sixth of the bandwidth, one pull of three took 3.4 times as long. Its cause was not found. Nodes forget a peer's speed after 10 s, and a client compares nodes only once.
