# Avoiding a slow node

The first measurement on separate machines found two stalls that tag commands alone had hidden. The `slow-failover` schedule reproduces both.

| Fault | Before | Change | After |
|---|---|---|---|
| One disk at 20 IOPS | Pulls took 24 and 39 s. Clients left the node, but the others still gave it a third of the encoding jobs | A slow node refuses jobs as it refuses clients | 2.9 s |
| 500 ms of delay at one node | Pushes and pulls stalled for up to 18 s in the schedule | The round trip to a majority, taken from the checksum comparison, makes a node slow as a commit does | 4.2 s |

The first version required the faster nodes to have had no slow commit for 30 s, as the rule for disks does. A slow link soon after another
node's slow disk then went unnoticed (16 s). The round trip also excludes the time that a follower needs to reach the revision, which would make every leader look slow under load.

Hedging a TCP handshake after 100 ms instead of 250 lowered the longest `tag get` beside a silent node from 0.32 s to 0.19 s.

## Restarting a member of a pair

That became 2 s slower between 1,000 and 2,000 pushes. We profiled two members in one process, with 100,000 rows (54 MB).
A restart verifies the log, and then each member in turn rewrites the database, verifies the result and starts etcd.

The rewrites were the largest cost, with 1.9 CPU s a restart. A third of that was bbolt copying all pending entries whenever it extended its mapping.
A large initial mapping and batches of 256 KiB left 1.0 s. The page check also lost its reflection; that was not measured separately.

The elapsed time gained little. In 12 alternating restarts each on an 8-core virtual machine, the median fell from 7.3 s (5.4-9.4) to 6.7 s (5.3-8.6),
which is within the noise. Staging on both members at once is the next option.

## A sixth of the bandwidth

One pull of three took 3.4 times as long. A client compares two nodes once, and stayed on the second unless it had under half the first's rate.
The first measurement included the wait for the first bundle. A test with that wait stays on the slow node; the original run has no trace to confirm it.

With a warm-up before the measurement, six pulls took 1.0 to 1.24 times as long. A fast first node still measured only 12 to 34 MB/s, and a fast second one 30 to 38,
so the client now returns from any slower node. Only one pull ran with that rule before the fast nodes' disks were full. It took 1.63 times as long, for an unknown reason.
By then the others reported that the slow node did not answer pings.
