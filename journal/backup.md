# Backup and restore

## What a backup holds

| Option | Verdict |
|---|---|
| An etcd snapshot and the pack files | Collection repacks, so unchanged files would be copied again, garbage included, and the catalog names the old nodes |
| Push every version to a second registry | Loses tokens, robots, history and every table added later |
| All tables at one revision, and objects by digest | Chosen. Only tables about nodes and caches are excluded, so a new table is covered by default |

The roots come from the collector's own providers, which read the same revision through their context.

A backup pins nothing. A pin needs an expiry, because a backup can die, and an expiry is a clock. If an object is collected before
it is copied, the backup takes newer metadata and keeps what it has, so each repetition is shorter. It gives up after 20.

Each run rehashes the objects that it reuses. Trusting their presence would be faster, but one rotten file would then damage
every later snapshot, and objects would need a sync before their rename.

One run with the `medium` corpus (1.2 GB, 17,000 objects), against one node on loopback, on a shared 32-core machine at a
load average near 100:

| Step | Time | Result |
|---|---|---|
| First backup | 11.8 s | 470 MB on disk |
| Backup after the next build | 2.3 s | 49 MB copied |
| Restore of both | 4.3 s | `wisp fsck` passes |

## Sequences after a restore

Robots ignore a sequence that they have seen. Adding a constant to each tag fails twice: for tags created after the
backup, and for a second restore of the same backup. There is instead one floor for all sequences and lease epochs. Each
restore raises it by at least 10^9 and records it in the backup first. The floor is also at least the time in microseconds, which covers
a restore from another copy of the backup; only that case depends on a clock.

Restored tags are published again above the floor, which rolls back robots that had a later release. Leaving the old sequences
would spare them, but clients would see a sequence go back, and a site would relay a version that the registry no longer has.

## Growth with the file count

On an overloaded machine, ten times the files took 19 times the CPU in `backup verify`, and 16 times as long in `gc`. Neither recurred with
`scripts/measure-maintenance.sh` pinned to four cores, with one node and the backup in memory. A backup on disk was not measured again.
Ranges of three runs, with the two verifications alternating:

| | 180,000 files | 1.8 million files | Ratio of medians |
|---|---|---|---|
| `gc` | 0.40-0.44 s | 3.4-4.1 s | 8.6 |
| `backup verify`, CPU | 11.3-11.9 s | 91-93 s | 7.9 |
| The same with a reused stream buffer | 5.9-6.1 s | 60 s | 10.0 |

Each object is a stream of its own, and reading one allocated 64 KiB.
