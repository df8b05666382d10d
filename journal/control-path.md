# From a tag's move to a site's last credit

## Problem

With 50,000 sites, 200 KB took 27 s at p99, and 51 s without one zone, while nothing was saturated on average. The limit is 2.1 s. The control path mostly waited:

| Step | Linearizable reads in sequence, before | After | Other waits that were removed |
|---|--:|--:|---|
| A session's start at the core node, until its decision | 5 | 2 | 64 starts for each core and commit, now 256 |
| A move, until its tag is sent | 3 | 0 | |
| Its precomputed plan and first segments | 4 or more | 0 | 64 KiB from the core node to the edge for each site |
| A round of credit checks | 1 | 1 | The previous round, any lease write of either, and a mirror's progress for each newer revision |

The counts are from the code. A plan that is not yet computed still needs reads. A read takes a millisecond on an idle cluster, but took 0.1 to 0.3 s on starved nodes, and 3 s on one that lagged behind the log.
A site's round trips on its uplink are unchanged.

## Changes, and what each gained

**The machine had a load average of 50 to 290 throughout, and no run was on an idle one.** `BenchmarkControlPath -sites 2000` on 6 threads has three core nodes, an edge and the clients in one process.
The variants ran in rotation three times. CPU time for each site, in ms:

| Variant | Announcement of 48 KiB | 25 credits | Session start |
|---|---|---|---|
| Before (64c009ad) | 2.25, 2.40, 2.13 | 7.7, 5.7, 5.4 | 3.4, 2.1, 2.5 |
| After | 2.11, 1.68, 1.59 | 8.2, 5.1, 4.9 | 2.8, 2.0, 1.9 |
| After, but parts are copied to the edge | 2.53, 2.06, 2.62 | 5.2, 5.1, 5.5 | 2.1, 2.2, 2.0 |
| After, but one round at a time | 1.84, 1.59, 1.27 | 6.1, 5.3, 3.8 | 2.6, 2.4, 1.8 |
| After, without the cache of signatures | 1.60, 1.66, 1.73 | 5.5, 5.2, 4.3 | 2.8, 2.1, 1.9 |
| After, with HTTP/2's default scheduler | 1.21, 1.69, 1.19 | 5.1, 5.1, 5.1 | 2.3, 1.8, 2.2 |

Only the pushed parts stand out from that noise. The clients' own work is included, and loopback has no round trip for concurrent rounds to hide. The elapsed times followed the load, from 1.6 to 15 s for the credits, and show no gain.
The other evidence:

| Change | Evidence |
|---|---|
| A round's checks run in one goroutine, at one pinned revision | 5.5 CPU s to 1.9 in the sampled profiles of two runs with 20,000 sites. A check costs about 11 µs |
| Up to 16 rounds at once, on the least busy nodes; writes in their own rounds | Not measured by itself. By calculation, an edge's ceiling at 100 ms a round rises from 2.7 Gbit/s to 43 |
| HTTP/2's random scheduler. The default visits up to 1,000 idle sessions for each frame | 4.35 CPU s to 0.13 in those profiles |
| A tag's move searches only the sites with publisher keys | 3.4 CPU s to none in those profiles |
| [Heartbeats between nodes](bugs/saturated-node-loses-its-sites.md) | Three edges on one core, 1,600 sites: p99 of 22 and 17 s to 11 s. One run of each, with the next row |
| Alerts only about a site's own nodes, and no new standby connection during a download | Not measured by itself. Nine failed nodes caused 18 alerts at each site, and now at most one for each stream |
| [Closing the connections to a failed node](bugs/sessions-outlast-a-silent-core-node.md) | 125 of 800 sites lost their session after 5 s in one of two cuts of a zone, and none in two later cuts |
| An announcement and its plan make no read | Not measured at scale. In a run before it, the 5,000 sites of a lagging node got the tag after 7 to 9 s, and bytes 4 to 5 s later |
| 256 session starts for each core | Not measured at scale. In a run before it, 30,000 sessions started in 19 s, in bursts of 512, on nodes that used 2 to 5 of 8 cores |

Without the last two rows, and with the other work of this release, 50,000 sites had their announcement after 1.6, 3.1 and 4.0 s (half, 90%, 99%), instead of 3.0, 4.8 and 6.9.
[The fleets' results](../docs/benchmarks/fleets.md) have the whole runs.

## Fencing

The model of edges now has rounds that start separately, deferred writes, and a pruning in three steps: 990,904 states, and a trace for each of eight removed rules.
The pruning had to change. It took the write side of a lock that every round holds, so each of a busy edge's 40 prunings a second would have serialized the rounds again.
It now waits only for the rounds that were running once it had read the later epoch. The model shows that the other order fails.

A pushed plan was checked by a read after the move. It is now checked at a revision that includes the move and the arrival of the watch, which has its own small model.
A former leader can still receive its standing credit of 64 KiB if the takeover follows the move, as it could if the takeover followed the read. That credit is part of the window.

## Options that were rejected

| Option | Reason |
|---|---|
| Edges cache results, and each round asks what has changed | Tokens expire and download windows close without a write. At 11 µs, the checks of 60 Gbit/s need 1.3 cores in all |
| The read barrier, for checks in sequence | Its revision rises with every write, so each check could wait for four mirrors again |
| Repeating a slow round on a second node | It doubles the checks just when nodes are slow. Choosing the least busy node confines a silent one to about one round |
| Announcing through edges, once for each tag | A core node spends about 0.4 ms on a site's announcement, or 0.5 s for 10,000 sites on 8 cores. Records and offers differ by site |
| Ending a core node's sessions at the alert, after 0.5 s | It gains 1.5 s, but a virtual machine that stalls for that long would restart 10,000 sessions |

**Wrong guesses.** I expected the late session starts to come from refusals during an election, which make a site leave its edge. No run showed that. The client then logged why it had closed its connection, and the first run named the cause.
I also took one shared read for each announcement for free. On a node that lags, it waits for all later writes, including those that the release itself causes.

## What stands in the way

- The edges were 85% busy at 13 Gbit/s in a release of 200 KB to 50,000 sites, half of that for the lab's tunnels. The fixed cost of a small download on an edge now decides.
- A session's start waits for a commit, so a stall of the Raft leader stops all starts. Without a zone, all three nodes stopped applying for 2 to 3 s, twice.
- An edge detects a silent core node after 2 s, and a site then needs two more round trips.
- An edge still makes one call for each site and minute to prune its logs, and a release of 200 KB still writes a site's lease twice.
