# Overload of core nodes

## Problem

The first run with 50,000 sites had five core nodes of 8 cores and 21 edges. A release saturated the core nodes, and each in turn missed the edges' poll or
reported a hung disk. Every edge then ended that node's 10,000 sessions, which overloaded the next. That lasted 70 s, with about 150,000 session starts.
On the idle fleet, one slow commit had the same effect on one node.

The profiles of that period have 1,726 CPU seconds. The rows overlap, because an allocation assists the garbage collector.

| Cost | CPU s | Cause |
|---|--:|---|
| Garbage collection | 680 | `GOGC=50` on a heap of 2.5 GB. Planning made most of the garbage |
| Planning | About 500 | Not the subject of this entry |
| Waiting for a mirror's revision | 83 | Each waiter woke at every revision and every 25 ms, and all used one channel |
| Baselines of a release's cost | 66 | For each of 50 tags, a sorted list of all sites and a merge of their sessions |
| Reads of plans' records | 52 | One linearizable read for each site and bundle. They were also 21 of the 36 hours of mutex delay, inside etcd |

The suspected signatures and the log line of a session start were not among the large costs, and are unchanged.

## Changes

Benchmarks ran alternately three times with 4 cores, at a load average of about 300, so the table has their CPU time.

| Change | Its own gain |
|---|---|
| Waiters wake once and share a timer | `BenchmarkRevisionWaiters`: 3.2-5.1 s to 0.6-0.7 s |
| Beyond 32 concurrent reads of single keys, callers share a linearizable read and the result for each key | `BenchmarkReadBurst`: 6.5-9.4 s to 3.0-3.4 s. 33 concurrent linearizable reads instead of 341 in its test |
| An edge tells a slow node from a failed one | In a simulation of 6 s with 1,000 sessions, a node that alone is busy loses 200, and none if the others are busy too. It lost all at once whenever another answered |
| A saturated node that applies entries does not declare itself stalled for 10 s | Not measured. That declaration also cancels its planning jobs |
| 64 session starts and 64 announcements at a time for each core | Not measured |
| `GOGC=200` while cycles are frequent and mark over 512 MiB | Not measured. It should quarter the number of cycles, and can double the heap's peak, up to the memory limit |
| Baselines in one pass | Not measured |

**The cascade was not reproduced on one machine**, so only a fleet run can show the sum of these changes.

## Options that were rejected

| Option | Reason |
|---|---|
| A longer poll timeout | It delays every real failover. Any received byte, and the applied index, tell the cases apart within the same time |
| A plain semaphore for plan requests | Sites that wait for one slow plan would hold every slot. A slot therefore expires |
| Sharing all reads | A shared read first waits for the running one, which costs a tag move round trips between zones |
| `GOGC=200` always | A small fleet's heap is mostly caches, which would double for no gain |

The first version took a read probe of 0.5 s without an applied entry for a hang. One slow commit looks like that, so the limit is 2 s.

## A robot that took itself for a copy

One site got epoch 1, and 0.9 s later the same node granted it epoch 2, which the site never used. The logs fit a request that the client had abandoned and
repeated, and that arrived last. Ignoring the first such revocation in the agent would still have ended a working session. Requests now have a number within their process,
and the lease records that of its latest grant.

## What remains

A core node's live heap was 2.5 GB, or 250 KB for each of its sessions, against a target of 100 KB. Most of it does not depend on the sessions: 0.4 GB is the planner's cache,
and every node holds the mirrors, etcd's index and the activity of all 50,000 sites. [A later entry](metadata-budgets.md) limits the heap, replaces the rule for `GOGC`, and has the likely cause of the idle fleet's slow commits.
