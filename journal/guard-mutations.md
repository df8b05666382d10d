# Can the checkers fail?

A checker that reports nothing may be unable to report anything. `wisp-lab mutate` removes one guard at a time with
`go build -overlay`, so the product has no switch that could be left on. A mutation is a regular expression over one package,
which tolerates unrelated edits; a test fails when one no longer matches or compiles.

Results for builds of 0bf1efe and 35166af, with runs of 40 s from seed 1. Each of the nine checkers fails for at least one guard.

| Removed guard | Schedule | Checker | Runs | Faults | Violations |
|---|---|---|---|---|---|
| fsync of a pack replica | `registry-power-loss` | `durable-push` | 1 | 0 | 403 |
| Generation check of a commit | `slow-commits` | `durable-push` | 1 | 4 | 1 |
| Read barrier (a caller joins a running read) | `concurrent-pulls` | `linearizable-tags` | 1 | 11 | 1 |
| Quorum read | `isolated-nodes` | `partition-safety` | 1 | 9 | 1,487 |
| Start-up recovery protocol (any majority recovers) | `stale-majority` | `linearizable-tags` | 1 | 2 | 6 |
| Lease epoch | `isolated-nodes` | `lease-fencing` | 1 | 9 | 39 |
| Both syncfs calls of the robot's store | `robot-power-loss` | `atomic-image` | 1 | 19 | 226 |
| Directory fsync | `robot-power-loss` | `monotonic-robots` | 2 | 56 | 34 |
| fsync of segments | `site-power-loss` | `single-transfer` | 1 | 17 | 4 |
| Segment verification | `corrupt-segments` | `convergence` | 1 | 8 | 1 |
| The client's connection watchdog | `failover` | `bounded-stall` | 1 | 3 | 7 |

The pack fsync shows 0 faults because the uncounted power loss of the setup already loses the first pushes. At those commits the
unmodified product also exceeded the stall limit in some runs ([defect 3](fault-runs.md)), so the last row is weaker evidence than the others.

## Guards that needed a directed schedule

- **Read barrier.** The first guess, delaying one node's packets under concurrent tag reads, found nothing in 4 runs with 31 faults.
  The likely reason is that every request first makes a linearizable read to check its token. The site leader batches pulls with
  the same code, and there the window is a round trip of the uplink. Robots that pull a busy tag found it in the first run.
- **Generation check.** The window between a commit's confirmation and its transaction is a few metadata reads. Delaying the node's
  packets by 120 ms stretches each, while eight pushers reuse files that they have just deleted and three collectors run.
  The [read barrier](read-barrier.md) removed those reads, and that schedule (now `slow-collections`) stopped detecting the mutation: a delayed node also
  slows every collection, so a run had only about ten, and rarely a push in the window. Deleting during the commit, reusing files of several deleted
  versions, 16 pushers and contention on one tag each found nothing, on a loaded machine. `slow-commits` now deletes 20 versions, pushes their files again through the delayed
  node 150 ms apart, and collects once through another node when the first push ends. Three of six runs lost a version (two of six with 500 ms of delay).
- **Lease epoch.** A real agent stops as soon as its session reports the revocation, so the epoch check is a second defense. Two
  clients that ignore revocations test it directly.
- **Segment verification.** Decoded files are verified again, so no wrong image appears. With the stored segments of all robots
  corrupt, the update never finishes instead.

## The syncs of a robot

In release 2, the removals of `object-fsync` and `directory-fsync` went undetected ([why](bugs/fault-runs-miss-removed-syncs.md)).
These are the syncs between a download and a ready image. The counts are of the first run, with seed 74000000, on the product of 59fbad2. Each named test
was seen to fail without that sync alone.

| Sync | What else covers it on ext4 | Guard: faults, violations | Test |
|---|---|---|---|
| fsync of each object | The `syncfs` of a new base layer, or setting the immutable flag | `object-fsync`: 27, 65 | `TestPowerLossLeavesOldOrNewImage/fsync` |
| `syncfs` of a batch of over 512 objects | The same | None: the workload's batches are smaller | `TestPowerLossLeavesOldOrNewImage/syncfs` |
| fsync of the objects' directories | The layer's sync, which commits the journal. An agent without root writes no layer | `directory-fsync` removes both: 27, 38 | `TestPowerLossLeavesOldOrNewImage` |
| Sync of a layer | The fsync of the objects' directories, which follows it. Stubs are only metadata | The same | None |
| `fdatasync` of the state files | Nothing | `state-fsync`: 27, 46 | `TestPowerLossLeavesOldOrNewImage` |
| A reader's fsync of a newer state file | Nothing | None: its writer must crash between a write and a sync | `TestPowerLossKeepsStateThatWasRead` |
| `syncfs` of a new store, and the directory fsync of new state files | Any later journal commit, at the latest that of the first objects | None | None |

That the layer's sync and the directories' cover each other, and the last row, follow from reading the code: ext4 commits all metadata in order.
Those syncs stay because other filesystems do not promise that.

The [new write path](write-path.md#syncs) has other syncs, and a guard for each.

Two other mutations no longer failed their checkers. A push verifies its replicas with direct reads, which write them back, so `pack-fsync` lost nothing in
25 power losses; it now also reads through the page cache, and fails in its first run. Without `segment-verification`, an update finishes by downloading
everything again, so its checker is `single-transfer`, which failed in all three runs; `convergence` failed in one. `read-barrier` needed all four runs, at a load
average of 250. The other guards were detected in their first run, `connection-watchdog` under that load, which is weak evidence.

At 72599c1, with the stricter `single-transfer` and seed 74000000, `object-fsync`, `directory-fsync`, `state-fsync`, `pack-fsync` and `segment-verification` were each
detected in their first run, with 73, 72, 48, 347 and 3 violations. The other guards were not run again.

Layers have since become [checksummed files that are not synced](stub-images.md), so `directory-fsync` removes only the fsync of the objects' directories.
