# Pack repair

## Problem

A push needs 2 replicas, so every outage leaves packs without a third. Nodes can also be emptied, added, drained or full.

## Options

These were compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| One elected repairer | All bytes pass through one node, and its pause stops repair |
| A holder pushes to a random node | Holders must agree on who acts, and an added node receives no existing pack |
| Each node pulls what rendezvous hashing assigns to it (chosen) | Every node scans the whole catalog, so the scan interval grows with it |

One rule then covers outages, replaced disks, draining and rebalancing. Initial placement changed from random to the same
order; otherwise repair would move most new packs in a cluster of more than 3 nodes.

## Corrections to the first design

- The catalog refused new replicas of condemned packs. After a collector's crash they hold referenced objects until the
  next collection, so they are now repaired like live packs.
- A corrupt replica is not deleted when found. It stops counting, but its intact chunks may be the last copies.
- Deleting every unlisted file destroys data when an operator restores older metadata, because repacking has moved old
  objects into newer packs. Nodes compare a saved revision and generation at startup. A rollback is missed if both have
  caught up before the node starts.
- A disk reserve that also bound the collector would deadlock a full cluster in which every pack is partly referenced.
  Repacking may use half of it, and batches start at 8 MiB (`TestCollectionRepacksOnFullDisk`).

## Scans of 500,000 packs

`wisp cluster status` and each scan sent every replica's name to its node, which read each file's size. That took 6 to 12 s, and 21 to 41 CPU seconds.

The plan was to compare one digest of each node's list. But the digests differ whenever a push runs, and after a mismatch the lists must be sent anyway. Every node
mirrors the catalog, so it can instead report what it lacks. A healthy node's answer is empty, with or without pushes. A report covers only the records that have not changed
since the request: a replica that was listed meanwhile, and never written, would otherwise count as present.

The first version took 2.7 to 3.3 s for only 300,000 packs on a loaded machine. Its profile had cache misses in the catalog, the parsing of file names, and garbage collection.
With the directory listed beside the catalog, and the summary in four parts, the status takes [1.3 to 2.0 s](earlier-measurements.md#zones-before-and-after). Those changes were not measured separately.

A node at first checked the sizes of only 10,000 files in each call, so the status could succeed with a truncated replica. It now keeps the sizes that it has checked, and inotify
deletes those of changed files. The kernel queues an event before the changing call returns, so the answer is exact. An overflow, or a moved directory, empties the cache.
A review found that no event reports a mount over the directory or a move of its parent, so each call also compares the directory's inode.

| Option | Result |
|---|---|
| Check every size in each call | The cost of a first call, below, in every status: over the target of 2 s |
| Check all sizes in the background | The status is wrong until the next pass |
| Replace the listing with inotify too | Faster, but a deletion that bypasses this kernel would no longer be seen |
| **A cache of sizes, read beside the listing** | Chosen. The sample of 10,000 stays, for changes without an event, as through a hardlink elsewhere |

One node's call for 500,000 files, as in `BenchmarkSurvey`, with four threads on a machine at a load of about 100. These are medians of 11 alternating calls.

| Call | Time | Range | CPU s |
|---|--:|--:|--:|
| With only the sample | 0.64 s | 0.56-0.95 s | 0.64 |
| With the cache | 0.62 s | 0.51-0.96 s | 0.72 |
| The first of a process | 1.38 s | 1.12-1.95 s | 2.50 |

The repair scan after a start normally makes the first call. Without a free inotify instance, every call is like the first. No deletion rests on a report.

The whole `wisp cluster status` ran alternately on two clusters of three nodes, each with 500,000 synthetic packs in memory, after one scan by each node. The cache costs no measurable time, and 2 s holds
unless the machine is overloaded. CPU seconds are medians, summed over the nodes.

| Build | Load average on 32 cores | Runs | Median | Range | CPU s |
|---|--:|--:|--:|--:|--:|
| e540f9cc, with only the sample | 65 | 9 | 0.97 s | 0.91-1.16 s | 4.9 |
| With the cache | 65 | 9 | 0.98 s | 0.93-1.07 s | 5.1 |
| e540f9cc | 270 to 360 | 12 | 4.0 s | 2.6-6.2 s | 7.5 |
| With the cache | 270 to 360 | 12 | 3.9 s | 2.8-7.7 s | 7.4 |
