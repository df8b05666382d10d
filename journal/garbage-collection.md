# Garbage collection

## Problem

Collection must not block pushes, and no pause may make it unsafe. Each increment of the generation fails the commits in
progress, and each condemned pack makes pushes upload its objects again.

## Decisions

None of these was measured by itself.

- **One increment per batch, after condemning.** The starting design incremented the generation in each condemning
  transaction. A transaction holds 120 records, so 20,000 packs would fail commits 170 times in a row. Safety needs only
  an increment between condemning and the second mark, also by a collector that finds packs already condemned.
- **Renewing a confirmation by pack.** After an increment, a commit checks that its packs are still live instead of
  locating every object again, which takes 11 s for 1.8 million files.
- **No grace period for new packs.** It would keep an abandoned push for its whole length, and still collect a slow one.
  A node instead reports the packs of connections that have not committed or closed.
- **Batches of 8 to 128 MiB of live bytes**, packs with most garbage first.
- **A damaged pack never owns a duplicate.** At first the largest pack kept each duplicated object. A test showed that
  a corrupt pack then stayed forever after its version was pushed again.

## 40,000 versions

`wisp-lab collection --wisp BINARY --work-dir /dev/shm --sites 2 --baseline 25s`, one run on a shared 32-core machine, data
in memory (tmpfs), CPU profiling on. 40,000 versions in 200 repositories have 18,000 files each, two thirds from 5 shared
bases; files are random bytes with a median size of about 200, so this measures objects (3.6 million), not bytes. They
were stored directly, without commit validation. Three node processes with `GOMAXPROCS=4` serve up to 9 pushes a second
(protocol only, no layer scan) and continuous releases to 8 agents on loopback.

| Phase | Time | Pushes | Push p50 | Push p99 | Slowest release | Freed | Copied | Host load average |
|---|---|---|---|---|---|---|---|---|
| No collection | 25 s | 221 | 0.52 s | 1.33 s | 2.9 s | | | 23 |
| Collect, keeping all 41,523 versions | 210 s | 1,545 | 0.81 s | 3.21 s (2.4x) | 9.0 s | 222 MB | 105 MB | 23 at the start, 284 two minutes after the end |
| Collect, deleting 21,013 versions | 477 s | 2,682 | 1.30 s | 4.35 s (3.3x) | 11.4 s | 773 MB | 650 MB | 143 to 284 |

The targets are 5 minutes and at most twice the push p99. The first collection met the time; the second did not, and
neither met the p99. Unrelated load grew about tenfold after the baseline, so the run cannot separate that load from the
collection's effect. No push or release failed, and `wisp fsck` then verified 23,615 versions in 120 s. Node RSS was 2.3 GB
in one sample during the second collection.

Attempts that gave no result:

- Storing versions by real pushes cost about 0.3 s of node CPU each, 38% of it in index lookups.
- With a load average of 100 to 160 and a 128 MiB index cache, marking and planning alone took 9 minutes. The cache is now
  512 MiB.
- Three runs on an idle machine hit a 330 s limit for the whole command before it printed anything. Storing the versions
  takes about 100 s, so that limit was too short.

Marking and planning took 110 s of the first collection, and repacking 100 s. During repacking, index seeks were 54% of
the nodes' CPU time, mostly for the large lookups of pushes. The collector is far below its CPU limit: it reads 64 pages or
objects at a time, each after its own index lookup, and waits for the slowest. Not tried at that point: repacking from the entries of the
condemned pack's table without lookups, overlapping page reads with marking, and caching locations for pushes.

## Faster repacking

A profile with `--versions 4000 --repositories 20 --sites 1 --baseline 10s` attributed 38% of the nodes' 176 CPU seconds
to index seeks. Repacking looked each object up twice and opened a file for it, on 4 goroutines. Each row adds one change
to the row above. There is one run of each, on an idle 32-core machine. With 42 to 110 pushes, p99 is the slowest or second
slowest push. Without a collection it was 0.25 to 0.27 s.

| Change | Keep all: time | Push p99 | Delete half: time | Push p99 |
|---|---|---|---|---|
| None (101b51e) | 12.3 s | 0.73 s | 7.7 s | 0.68 s |
| Repack on one goroutine, with one lookup, 256 KiB read-ahead and a commit every 16,384 objects (c8864e4) | 7.7 s | 0.48 s | 4.7 s | 0.52 s |
| Delete index entries in the background, so that pushes do not wait for it (331165a) | 7.5 s | 0.57 s | 4.9 s | 0.41 s |
| Bloom filters on digests (e50b20c) | 6.8 s | 0.42 s | 4.8 s | 0.36 s |

The first change reduced the CPU time of repacking from 19.5 s to 4.0 s; its parts were not measured separately. The gains
of the other two may be noise. Bloom filters were expected to reduce the CPU share of seeks, and did not: it was 37%
before and 39% after, on a loaded machine. Overlapping page reads and a location cache remain untried.

The full-size command above, with all three changes, in one run on the idle machine:

| Phase | Time | Pushes | Push p50 | Push p99 | Slowest release | Freed | Copied |
|---|---|---|---|---|---|---|---|
| No collection | 25 s | 222 | 0.24 s | 0.67 s | 1.7 s | | |
| Collect, keeping all 40,880 versions | 71 s | 634 | 0.26 s | 0.69 s (1.03x) | 1.6 s | 222 MB | 105 MB |
| Collect, deleting 20,025 versions | 61 s | 539 | 0.23 s | 0.75 s (1.12x) | 1.8 s | 743 MB | 638 MB |

Both targets are met. The old code has no idle full-size run. The smaller runs suggest that the changes gain a factor of
1.6 to 1.8, and that most of the earlier 477 s was unrelated load.

## Test failures under load

Two pack store tests timed out waiting for full replication at a load average of 300. Suspending the test process for 0.6
to 2.6 s at random reproduced both. A ping timeout cancels the third replica write, and these tests ran no repair, which
every real node does. Answering pings of healthy test nodes in memory left one such failure in about 200 suspended tests,
whose trigger was not identified. Test setup now also runs a repair pass after a failed write, and a separate test covers
the background write.

One failure of `TestCollectionFinishesInterruptedOneWithNodeDown` did not recur in 230 runs with suspensions. Its direct
calls to nodes now retry after an unavailability error, as clients do. That is a possible cause, not a confirmed one.

A second search ran that test in many parallel copies on one to four cores:

| Version | Conditions | Runs | Failures |
|---|---|---|---|
| Before the retries (parent of 449649b) | Memory-backed disk | 697 | 0 |
| With the retries | The same; then with the race detector | 695; 88 | 0 |
| Retries removed | Race detector; some runs on a filesystem frozen for up to 5 s at random | 255 | 1: the direct push got `no quorum` on that filesystem |

So a stalled disk does fail the test without its retries. At 28 copies on one core, most clusters did not start within 2 minutes,
and two copies never exited. The stacks of one showed [a deadlock in the recovery protocol](start-up-recovery.md#a-deadlock-while-fencing). Which
cause the first failure had is unknown.

The same stress of the other packages found these:

- 50 concurrent commits of one tag repeated their transactions quadratically, until one timed out. A node now repeats conflicting requests
  one at a time. The test takes 1.4 to 2.0 s instead of 5.6 to 6.4 s (one core, race detector, three alternating runs).
- A metadata operation that needed more than one attempt's 3 s could never finish. The timeout now doubles.
- `wisp cluster drain` exited when a single poll found no quorum. It now retries for 20 s.

Tests still fail if the disk stalls for longer than a client's 20 s. On a frozen filesystem with a small fraction of a core, one cluster
start timed out, and the OCI conformance suite, which does not retry, failed on a 503.

## Time without wall clocks

**Problem.** One node that restarted with its clock a year ahead deleted 9 of 10 fresh versions under `--keep-days 90`. Skewed
clocks also expired the pins of running OCI pushes, and reordered versions under `--keep-last`.

| Option | Result, by reasoning |
|---|---|
| Median of the nodes' clocks | Survives one wrong clock of three. Fails on one node, and when all nodes share a wrong time server |
| Monotonic time that catches up when all clocks agree | After an outage, a pin written before the catch-up ages by the whole outage at once, just as the overdue collection starts |
| **Monotonic time only** | Never faster than real time. Outages do not count, which only keeps data longer |

Each node reads the counter, sleeps 10 s, and adds the elapsed time if the record is unchanged, so no interval counts twice. That costs one
metadata write in 10 s. Records of release 1 have uptime zero: trusting their wall-clock stamps would have needed one clock to set the origin.

## Roots of sites, and the base race

Retention deleted a version in mid-download, because only robots' reports protected versions. Leases already name each running and
finished download and never expire, so they became roots, in the same table as all others.

A plan's bases were roots only from the moment that a lease recorded the plan. Three ways to close that gap:

- A time-limited pin on every plan that is handed out. It would keep deleted and expired images for that time, after every pull.
- A record for each site at each plan request. It is exact, but adds a metadata write for each site and release.
- **The plan's own record is the root, for the bases of bundles that are not recorded yet.** It needs no time and no further write,
  and keeps nothing once the bundles exist. The commit confirms the bases at its generation, as a push does.

## A node's memory

The full-size run on 8 saturated cores, one run for each row. Each row adds to the one above. The second and third had a profiler running.

| Change | RSS of a node that does not collect | Collection that keeps all |
|---|---|--:|
| None | 1.9 to 2.0 GiB | 140 s |
| An index cache of 128 MiB instead of 512, which is in the Go heap without cgo; a GC percentage of 50 | About 1.1 GiB | 259 s |
| 160 MiB with blocks of 1 KiB; at most 24 cached manifests; no pool for the 20 MB zstd encoder of each recipe's config | About 0.95 GiB | 210 s |
| Marking reads 512 pages in a batch instead of 64, under a mutex instead of a semaphore | 0.9 GiB before the collection | 138 s |

Wrong guess: that cache misses slowed the collection. They were under 10% of the CPU time in the third row. Marking waited for the scheduler at every batch,
and more garbage collections made that longer. The collection that deletes half still went from 136 s to 173 s.

The collecting node peaks at 1.8 GiB instead of 3.0, for its map of 3.7 million digests. Shorter keys were not tried: a pack with a lost table needs whole digests.
Release 1's collections took 71 and 61 s on 32 idle cores, with a push p99 of 0.69 and 0.75 s.
