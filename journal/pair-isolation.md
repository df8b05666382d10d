# Forming a pair without a new generation

## Problem

[A pair](pair-generations.md) was a new generation, and requests waited for it. So no pair formed above 128 MiB, and the target fleet has up to 300 MiB.
With one node down, a crash of a second then stopped the registry until an operator acted.

With that limit lifted, writes waited 14.9 s at 300 MiB (`BenchmarkPairStall`, 580,000 records, at a load average of 60 on 32 cores):

| Phase, in sequence | Seconds |
|---|--:|
| Both nodes read their logs and verify their databases | 2.8 |
| The first rewrites its database, and verifies that from the disk | 2.3 |
| It starts etcd | 3.1 |
| The second receives, rewrites and verifies a copy | 3.4 |
| It starts etcd | 3.2 |

We had assumed that the copies dominate. But etcd rebuilds its index of keys at each start, in one goroutine, and the two starts alone exceed the 5 s that one failed node may cost.

## Options

| Option | Result |
|---|---|
| Stage both copies before the fence | Rejected by the table: 6.3 s remain. Not built |
| Verify rows without copying them | Tried earlier. A restart of three nodes with 200,000 records went from 5.3-8.9 s to 4.7-5.8 s, which is within the noise |
| Remove the silent voter, and commit a marker once both have applied that | The model has this as `removal-marker-delayed-3`, and it loses a write. etcd has no conditional membership change, so a late removal can follow that of the other voter, and leave one |
| **Stop sending to the silent member, remove it, and store a record on both disks** | Chosen. No request waits |

After both nodes have paused etcd's sender for that member, every commit needs both. So no other voter can be removed, and a late removal is harmless.
The record is a file beside the log, because a row would enter backups and the checksums. It names the number of removed members, so the next membership change ends it.

etcd replaces its senders when it installs a snapshot from the leader, which would end a pause unnoticed. The nodes therefore commit one entry while paused, and
then check that each sender is still the same. From then on neither can lack a committed entry, and Raft ignores a snapshot that the log already covers. **Neither model has snapshots**, so this step rests on that argument.
`TestSnapshotFromTheLeaderIncreasesThePauseCount` checks that a real snapshot is noticed. The pause does not hold back a snapshot for the isolated member, but that has only committed entries.

## Checks

Both models found the same mistake in the first design, in which each node wrote one record. If only A has written it, a generation of all nodes waits for A but not for B.
A and C then commit a write, A's disk returns to the record, and A and B recover without the write. Now a record becomes valid only once both nodes have one.

| `recoverymodel` without | Steps to a lost write |
|---|--:|
| The pause | 12 |
| The other node's pause | 11 |
| The rule that an isolating node is no witness for another pair | 17 |
| The end of a record at an admission that is not applied | 20 |
| The wait of a generation for each reporter with a record | 17 |
| The second phase of the record | 15 |

With every guard, and with the pairs of release 3 enabled beside it, no search lost a write:

| Membership entries | Recoveries | Other faults | States |
|--:|--:|---|--:|
| 4 | 2 | An old disk | 19.3 million |
| 3 | 3 | An old disk | 17.0 million |
| 3 | 1 | An old disk and an election | 4.1 million |
| 4 | 1 | An old disk, and two isolations by both nodes | 6.2 million |
| 3 | 2 | An old disk, and a recovery with delayed fences | 13.8 million |
| 3 | 2 | Two successive old disks | 3.1 million |

The lineage model adds overrides and withheld logs, in up to 344,000 states. It fails without the second phase, the removal on both disks, the end of a withheld pair, epochs, or their check.

Fault runs end each fault within 8 s, so they never form a pair. A build with a delay of 1 s passed `registry`, `registry-power-loss` and `overlapping-faults`, with 127 faults, but formed only three pairs.

A review found two faults outside the models: [a late fence of the recovering node itself](bugs/late-own-fence-misses-pair.md), and [a changed list of nodes](bugs/isolation-outlasts-removed-node.md).

## Limits

Beside a node of release 3, a pair is still a generation, with its limit. Release 3 ignores the record, so after a node of a pair is downgraded, a generation of all nodes does not wait for it.
That can lose a write only if the other node's disk is then rolled back before the downgraded one has rejoined.

## Not done: a fast restart within a pair

The other node's restart is still a new generation, with every phase of the first table ([measurements](earlier-measurements.md#pairs-that-formed-as-a-new-generation)). The first one is even a little slower than before,
because forming the pair no longer empties the write-ahead log, which the benchmark has just filled. Reading that log and the database concurrently hides the shorter of the two, up to 1.2 s on each node.
Its gain is below the noise of these runs. Of the runs at 100 MiB, the one of 10.3 s predates it.

None of these was built. The times are sums of the measured phases at 300 MiB, against 14.0 s now:

| Option | Estimate | Objection |
|---|--:|---|
| The joining node stages its own database early, and fetches only the later rows | 10 s | Both starts of etcd remain in sequence |
| The generation starts with the other node as a learner, and both stage the first node's stopped database at once | 8 s | A second way to join, which races with the first. It keeps the rules |
| The same, but each node stages its own database | 7 s | Each would apply another range of entries again, and two nodes cannot tell which of them has diverged |
| The running node keeps etcd, and acknowledges the removal of the stopped voter in its name | 6.5 s | A new rule with a single voter in an established generation, and forged Raft messages |

None reaches 5 s on that machine. The restarted node must verify a database and start etcd on it, which alone took 4.3 s.

A restart with all three nodes up has no dominant phase. At 261 MiB its 9.8 s were 3.4 s to copy and verify, 2.6 s to start etcd, and 3.7 s to load robots, tokens and sites. It meets its target of 15 s, and was not changed.

A CPU profile of `BenchmarkPairStall` at 100 MiB has no dominant phase either. Its restart stalled writes for 7.8 s, at a load average of about 250. The sums include the third node's later join:

| Work | CPU s | Can it be omitted |
|---|--:|---|
| etcd rebuilds its index, three times | 1.6 | Once, if the running node keeps etcd: the last option above |
| Scans of stopped and staged databases | 1.0 | No. They find damage before a disk is trusted, or the previous copy is deleted |
| Rewrites | 0.8 | The running node's. That also leaves damaged pages behind |
| Reads of write-ahead logs | 0.5 | No. They give the positions that the recovery rule compares |

So letting the running node keep its database file, by itself, saves one rewrite and one scan: about an eighth of that work. It was not built, because that meets no target, and changes how a generation is installed.

## A stall during the formation

A history check on a machine with saturated disks found no pair 32 s after a node was cut off. The second node's disk had stalled for 10 s, so `record-pair` timed out after
the silent member's removal. The stall also reset the 12 s timer, which required exactly one silent node, and a crash 4 s after the stall left the registry waiting for the third node.

The timer now continues for a node that is isolated and has not answered since. Two options were rejected without measurement. A timer for each node would exclude the last node to return
from a partition of all three. Resuming every isolation that has no valid record could isolate a node that is rejoining. A stall before the isolation restarted the timer until [a later fix](bugs/stall-restarts-pair-timer.md).
