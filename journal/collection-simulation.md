# Simulating garbage collection

## Problem

The guards that make collection safe are spread over the metadata store, the catalog, the pack store, the commit and the
collector. A simulation of the collector behind a storage interface would have tested a second implementation of most of
them.

## Choice

The simulation runs the production packages under `testing/synctest`, and models only etcd, the HTTP transport and the
Pebble index. Each message sleeps for a virtual time drawn from the seed: at most 1 ms usually, 20 ms for 4%, 400 ms
for 2%, and 30 s for 0.01%. Another 0.5% are lost. Watches deliver only when a mirror asks, so a missing read barrier
fails at once. A schedule costs about 65 ms of CPU.

Guards are removed with `go test -overlay`, so production code has no switch that disables one.

At first none of 40 schedules replayed identically: random request IDs were part of the labels that determine delays.
Without them, 97 of 100 have identical traces of metadata writes.

## Results

Seeds 0 to 99,999 at commit 1bba436: no violation in 553,449 pushes and 551,217 collections, which removed 446,717 packs
and 227,207 versions.

| Removed guard | First failing seed, from 0 |
|---|---|
| Commit compares the generation | 5 |
| Condemning increments the generation | 5 |
| Generation is read before the catalog | 17 |
| Commit reads a current catalog | 2 |
| Renewal of a confirmation reads a current catalog | 11 |
| Condemned pack counts as missing | 7 |
| Second mark | 1 |
| Duplicate must be in a live pack | 31 |
| Unreadable page aborts the collection | 6 |
| Chunks are marked | 0 |
| Uploading record protects its files | 49 |
| Orphan cleanup reads a current catalog | 0 |
| State change compares the revision | 1,865 |
| Registration and repair compare the revision | 4 |
| Retention compares the version's revision | 292 |
| Write quorum of 2 | 1 |

The default 100 schedules missed the two guards with later seeds.

Not covered: a pause between two local system calls, and therefore the rule that replica names are never reused
(`TestCommittedObjectSurvivesLossOfWritingNode` checks the names).

## Restarts, lost writes and mutations in CI

Since fa3184c, a node can restart without its index and with its recent deletions undone, or on an earlier copy of its disk, which counts as the schedule's lost disk.
Each process has its own directory, so the goroutines of a killed one change nothing, while its messages can still arrive. The model does not drop a replica that was
written but not synced; `pack-fsync` of the [fault runs](guard-mutations.md) covers that. In three schedules of five, a third of the transactions on one table
wait for up to a second, which widens the races that the revision guards close.

Seeds 81,000,000 to 81,003,999 at 72599c1: no violation in 20,354 pushes, 20,215 collections and 4,002 restarts. The default 100 passed 13 times with `-race`.
At 68c9625, 100,000 schedules from seed 82,000,000 had no violation.

The mutation test was skipped without a flag, because one guard needed 1,865 schedules. All 14 removals now fail within 179, in each of seven runs, so it is part of CI.
It costs about 90 s of CPU, or 7 minutes with its compilations, in 14 parallel subtests. The two mutations of orphan cleanup that be03b4f removed have no replacement:
by reading, neither guard alone protects data any more, because a file is deleted only with a record of its retirement or after its adoption.

## Defects found

Neither lost data. Both failed the convergence check that ends each schedule.

- Two of the first 26,000 schedules left garbage after a complete collection; both had a chunked file. Repacking asked
  whether a large object was complete in live packs, and so copied its chunk list again when only a chunk was condemned.
  These runs did not replay, so the cause is inferred; the failure has not recurred since that was fixed.
- Seed 8008: an interrupted copy left two replicas on one node, and nothing unlisted one while fewer than 3 nodes were
  assigned. A node now unlists its own duplicates.
