# Metadata and memory for each site

## Problem

With 50,000 sites, four releases filled 930 MB of metadata, and a core node had 2.5 GB of live heap and 6.5 GiB of RSS. Garbage collection took a third
of the core nodes' CPU time at the start of a release. The targets are 0.7 kB for each site and release, and 4 GiB.

## What a release writes

A patched node logged each put, for 2,000 emulated sites with two robots on average, three core nodes and two edges. These are keys and values for each
site in a release of 200 KB: the second and third release of three alternating runs on an idle machine. The new commit also had that day's work on credit checks.

| Table | Why | 64c009ad: puts; bytes | 07bf7ae7 |
|---|---|---|---|
| `leases` | A download starts, and ends; sometimes its holders change | 2.4-2.9; 808-1,027 | 2.4-2.5; 642-676 |
| `site-status` | The result; after 3 s also "updating"; each new session | 1.1-2.0; 631-1,218 | 1.0-1.2; 401-461 |
| `site-activity` | A checkpoint of all sites each minute, **also without a release** | 110 | 25 |
| All | | 1.6-2.4 kB | **1.1 kB** |

On a saturated machine, where the release took 35 s and sessions restarted, the old code wrote 7 puts and 3.2 kB. So a slow release wrote twice as much as a quick one.
With 20,000 sites on many machines, the new code wrote 3.9 puts and 1,186 bytes; release 4 had 5 puts and 2.9 kB, counted on one machine.

| Change | Its own gain | Cost |
|---|---|---|
| Snappy for these three tables, inside `kv` | Logged values: 272 to 211 bytes for a lease, 566 to 430 for a status | 0.6 and 1.6 µs. zstd took 12 to 28 µs for 213 and 422 bytes |
| Previous versions as binary digests, which then repeat those of other fields | About 75 bytes of each status, by subtraction | |
| A report that only says "updating" waits for up to 15 s, beyond 300 such reports and 10 a second | One of two puts of a status, in releases of 3 to 18 s | A robot is listed as updating that much later |
| A binary encoding of activity | 110 to 25 bytes with Snappy. A poll of 20,000 sites: 102-116 to 26-34 CPU ms | A new field needs a new encoding; a test fails without it |

**The target is missed.** A release needs two puts of the lease and one of the status. Their keys alone have 152 bytes, and a typical site's values 280, 174 and 340,
of which nine digests take 288. The lab's sites hold one more image than a usual robot, which is about 150 of those bytes.

| Option, not built | Estimate | Why not |
|---|---|---|
| A table of robot states that sites refer to by hash | 0.9 kB | Retention and failure limits would depend on a second record, which needs a collection of its own, and may be absent during a restore |
| Robot states outside etcd | 0.7 kB | Retention needs the versions of offline robots after the loss of any node |
| One record for a site's lease and status | 0.9 kB | Reports would delay and conflict with the writes that fence a leader |

## Budgets

| What | Was limited by | Now |
|---|---|---|
| Raft's log in memory | 5,000 entries, each of up to 120 records | 64 MiB |
| The write-ahead log since the last snapshot, which each scrub loads whole | 10,000 entries | 2,000. etcd's `ForceSnapshot` would allow a limit in bytes, but is not safe for concurrent use |
| etcd's history | 10 to 20 minutes | 32 MiB beyond the last 2 minutes, which a backup needs |
| Garbage during a release | Twice the live heap, after two frequent cycles that marked 512 MiB | 1.75 GiB, or four times the live heap, within 250 ms of a high allocation rate |

**A wrong guess:** compactions are cheap. With etcd's share of pauses, `BenchmarkCommitDuringMaintenance` showed commits of at most 32 ms on an idle machine. On a busy virtual machine, one compaction held
the database's lock 77 to 90% of the time for 17 s. That node applied entries 3 to 4 s late, and announced a release after 7 to 9 s. The budget had made compactions follow each release.
They now pause for 500 ms after 2,000 rows, and none is queued behind another. One therefore takes about five minutes at 50,000 sites, which bounds how quickly history is freed: 4,000 rows a second.

## The heap

With 20,000 sites, a core node's live heap was 0.6 to 0.8 GB after these changes, and its RSS 3.0 GiB. No allocation site has more than 9%: Raft's log has 50 MB, etcd's index 45, the row
checksums 35, and the rest is mirrors and sessions. Garbage collection took 10% of the core nodes' CPU time in the first ten seconds of a promoted release.

With 50,000 sites, in one run before the longer pauses of compactions, the live heap was 1.4 GB, and RSS 4.1 to 4.3 GiB, or 4.6 after the loss of a zone. A release wrote 1,196 bytes in 3.8 puts for each site.
**That misses 4 GiB.** RSS is the live heap, 1.75 GiB of garbage, stacks and the mapped database. No allocation site has more than 6% of the heap. A smaller budget for garbage would meet the target,
but collections already took 17% of the CPU time of the nodes that remained without a zone, whose release missed its own target. A real gain needs mirrors that each hold only a part of the sites.

`BenchmarkTargetFleet`, 50,000 sites without sessions, three alternating runs on an idle machine:

| Measure | Before | After | Change |
|---|---|---|---|
| Robots and tokens | 201-204 MB | 154-157 MB | The mirror and the index share each record; keys no longer keep their prefix |
| Activity and baselines | 76 MB | 53 MB | Shorter checkpoints; the tags of one second share a baseline |
| Moving 50 tags, with their baselines | 1.1-1.9 s | 0.07-0.10 s | The same |
| `/metrics`, with gzip | 1.9-2.4 s | 0.79-0.85 s | Gauges are built in their final form, without a descriptor, a check and a sort for each |

With 2,000 sites, the live heap did not change (104 to 119 MB in both): the budgets are not reached there.

## Slow commits of an idle fleet

`BenchmarkCommitDuringMaintenance` has a file of 319 MB. The slowest commit took 2 to 7 ms without a background task, 6 to 26 ms during a scrub, and **1.5 s during a defragmentation**, or 2.4 s on a busy machine.
Each node checked about once an hour, and a file with history nearly always exceeded 1.5 times its records. That fits the one slow commit of the run with 50,000 sites, but its logs cannot confirm it.
Above 64 MiB of records the factor is now 3. The first suspect, the scrub's uncached reads, was wrong on these disks.
