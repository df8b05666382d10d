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
objects at a time, each after its own index lookup, and waits for the slowest. Not tried: repacking from the entries of the
condemned pack's table without lookups, overlapping page reads with marking, and caching locations for pushes.
