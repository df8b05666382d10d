# Fault runs on real processes

The promises concern crashes, power loss and partitions, but each package's tests inject one fault into one component, and were
written by that component's author. These runs test the whole system against the documents, and judge only what clients observe.

## Decisions

- **Power loss** is the ext4 shutdown ioctl without a log flush, on one loop filesystem per machine. Processes are killed first,
  so they never see EIO. The image is then copied and the copy is mounted, because any mount namespace that runc creates in that
  moment would keep the dead filesystem alive. The old image is the snapshot for rollbacks.
- **Faults wait for a phase.** A push lasts about 0.2 s and an installation less, so a fault at a random time would rarely hit
  them. Push phases come from the command's progress lines, update phases from the uplink's counter.
- **Tag clients speak the protocol** instead of starting `wisp`, for the request rate and to choose the node. A writer repeats its
  request ID until the outcome is definite, which tests exactly-once delivery and leaves Porcupine few indeterminate writes.
- **Every version is audited before it is deleted**, not only at the end. Otherwise a deletion hides a loss.

## Results

Machines had 8 cores and ran two to five runs at once. Counts exclude the power loss that each run uses to take its snapshots.

| Commit | Schedules | Runs | Faults | Power losses | Failed runs |
|---|---|---|---|---|---|
| 0bf1efe, 35166af | `mixed`, `registry`, `five-nodes` | 113 | 2,551 | 730 | 0 |
| 35166af | `overlapping-faults` | 20 | 1,060 | 403 | 0 |
| 61466c7 | The default list, with rollouts and OCI pushes | 56 | 1,497 | 532 | 1 (defect 5) |
| 388ded1 | `sites`, `mixed`, `registry` | 12 | 518 | 140 | 0 |

The checker for defect 4 was added after these runs; with it, more of the last two rows would have failed.

The 532 power losses at 61466c7, by phase:

| Push | Count | Update | Count |
|---|---|---|---|
| Scan | 30 | Plan | 49 |
| Upload | 27 | First half of the download | 37 |
| Commit | 29 | Second half | 66 |
| Just acknowledged | 26 | Installation | 70 |
| Not synchronized | 121 | Ready | 77 |

In those runs sites lacked 3,096 MB, and the payload beyond that was 110 MB (3.6%), protocol overhead included.

Seven separate virtual machines (3 nodes, 3 robots, 1 for clients), with faults injected from outside:

| Commit | Faults | Tag operations | Updates | Violations |
|---|---|---|---|---|
| 0bf1efe | 45 power losses, 23 of them of all nodes or all robots | 30,142 | 49 | 0 |
| 61466c7 | 10 partitions, 3 of them one-way, and 2 power losses during a partition | 18,677 | 36 | 0, but 12 refusals by defect 4 |

## Defects found

Before the start-up recovery protocol existed, 9 of 10 `mixed` and `stale-majority` runs failed: a rolled-back node panicked with `tocommit is out of range`, or
acknowledged pushes disappeared.

| | Observation | Cause | State |
|---|---|---|---|
| 1 | One paused or powered-off node stalled a pull for up to 8.4 s, in 6 of 6 runs | The client, the planner and the pack store each started a failure detector on first use, so their timeouts added up | Fixed: nodes ping continuously, and the planner uses those pings |
| 2 | A node exited when another program filled its disk, in 4 of 4 runs | etcd treats a failed write as fatal | Fixed: the node restarts itself |
| 3 | After fix 1, stalls of 5.1 to 5.3 s, in 3 of 4 runs | A pull creates two clients, and each waited for the dead node | Fixed. The longest stall in 37 node failures is now 3.5 s |
| 4 | 7 of 61 OCI pushes were refused with `MANIFEST_BLOB_UNKNOWN` during collections | By the code, a blob's object in a condemned pack counts as missing and is then sought among the layer's files | Fixed. The same seeds gave no refusal in 70 pushes |
| 5 | After fix 2, a node with a full disk exited in 1 of 6 runs | Pebble treats a failed write of its manifest as fatal | Fixed in the same way. The seed then passed once, which is weak evidence for so rare a failure |

## Independent repetition

New seeds, on 8-core virtual machines. Each cell gives runs, faults, power losses and failed runs.

| Commit | The default list | `full-disks` | `failover`, otherwise idle | Longest stall |
|---|---|---|---|---|
| 0242ead | 84, 2,241, 793, **1** (defect 6) | 24, 980, 0, 0 | 6, 39, 12, 0 | 3.4 s |
| a174b39 | 84, 2,244, 830, 0 | 24, 915, 0, **1** (defect 6) | 6, 40, 9, 0 | 3.4 s |
| 1cc5152 | 84, 2,125, 776, **1** (defect 7) | 80, 2,894, 0, 0 | 6, 40, 9, 0 | 3.3 s |

**Defect 6, fixed in 1cc5152.** In `full-disks` seeds 21013 and 32004, one node's metadata store hung while another node rejoined,
and pulls failed until the run ended. Admission called etcd's `KV.Commit`, which waits for a write transaction. That waits for a
watch progress request, whose read lock queues behind `KV.Commit`. The call was redundant. The regression test deadlocks with
exactly those three stacks without the fix. The failed runs left no stacks, so their cause is inferred. Both seeds then passed.

**Defect 7, fixed ([idle-connections.md](idle-connections.md)).** In `mixed` seed 51400, a site did not update within the checker's 2 minutes. Its connections were silently
dropped 5 ms after the tag write, and the leader logged nothing more. By the code, an idle leader pings after 150 s and waits
30 s more, so the site would recover in 3 minutes; the run ended before that.

**Slow recovery, open.** When a second node restarted just after another, the registry had no quorum for 10 s or more in four runs,
probably because of the recovery protocol's `stallTimeout`. Those runs were made to capture stacks and were killed then, so the table omits them.

**Simulations**, seeds 1,000,000 to 1,099,999 at 0242ead. The collection simulation had no violation in 553,189 pushes and 551,174
collections. The site simulation violated single transfer in 16 schedules. Counting the leader's own unsynced bytes against the
window (a174b39) fixed 12, and seeds 0 to 99,999 then all passed. Four still failed at that commit, and are
[since fixed](holder-invariant.md):

| Seed | Segments repeated (allowed) | Trace |
|---|---|---|
| 1020274, 1038809 | 51 (45) | A new leader downloads before it is recorded as a holder. The recorded holder then regains the lease across a split |
| 1027358 | 35 (30) | A returning peer becomes a holder although its lag plus the bytes in flight exceed the window |
| 1083559 | 75 (60) | The only holder of the base leaves just as the download starts. This may be an artifact of the model |

**Fuzzing.** Each of the 39 targets ran for 10 minutes on two workers at b478db0, for 186 million executions. Set
`-fuzzminimizetime 20x`: with the default, many targets spent their first minute minimizing. `FuzzRoundTrip` of package `delta`
still made only 5,917 executions. Two targets failed:

- `FuzzScanLayer`: an empty listing decoded to an empty slice instead of nil. After the fix it passed 10 minutes.
- `FuzzDecodeState`: the test predated activation, and now checks the ready and the active image separately. It then found
  nothing in 7.5 minutes, in two parts because its directory was deleted by mistake.

**Review of two test changes.** Neither was as strict as before. After f7b58ce, the pack store's tests passed without the ping
route. After 449649b, they passed with every third replica write canceled, because the new test served the canceled request.
The earlier tests caught both mutations, and fd7e4da catches them again.

## Deltas, striping and the final check

Sites rolled out only random bytes over a 40 ms link, so no fault had met a delta or a striped download. Real software would need
the product's own estimate as the bound. Instead, files are lists of random extents, and the missing bytes are the new extents.
An update of 8 MB without repeated bytes exceeds them by about 40 KB. The new schedules leave the draws of the old ones unchanged.
Seed 51400 passed at 220076b, with its connections again dropped in the plan phase.

| Commit | Schedules, first seed | Runs | Faults | Power losses | Failed runs |
|---|---|---|---|---|---|
| 00cd83e | The default list, 9300000 | 44 | 1,286 | 443 | **1** (defect 8) |
| 00cd83e | `delta-sites`, 9100100 | 8 | 255 | 77 | 0 |
| 00cd83e | `failover`, 9400000; longest stall 3.9 s | 6 | 25 | 10 | 0 |
| ef5a0d2 | `deltas`, always 9300032, with the workload of 00cd83e | 12 | | | **1** (defect 9) |
| ef5a0d2 | The default list, 9300000 | 45 | 1,193 | 408 | 0 |
| dac2372 | `deltas`, `delta-sites`, 9607000 | 57 | 1,409 | 377 | 0 |
| dac2372 | Seven separate machines, 9600000; 11 partitions, 55 updates | 1 | 54 | 23 | 0 |
| 11a24cc | The default schedules, 9700000 | 97 | 2,946 | 877 | **1** (defect 10) |
| fca53fb | The default schedules and `failover`, 9800000 | 96 | 2,866 | 942 | 0 |
| e7ca463 | The default schedules, 10007000 | 101 | 3,080 | 990 | 0 |
| e7ca463 | `failover`, 10018000; longest stall 3.6 s | 9 | 36 | 12 | 0 |
| e7ca463 | Seven separate machines, 10000000 | 1 | 39 | 19 | **1** (invalid, see below) |
| e7ca463 | The same seed, with a shorter fault plan; 8 partitions, 17 updates | 1 | 28 | 17 | 0 |

**Defect 8, fixed.** In `deltas` seed 9300032, an update cost 4.2 MB too much. A collection removed one base, which belonged to a
deleted version, between a bundle's encoding and its verification. Every file of that section then lost its delta, and the result
was cached. The encoder now starts again. The first run left no logs; one of three later runs of its seed showed this, with 4.5 MB.

The first guess was wrong: that a read without a quorum had hidden a base. Five directed runs did not show it. The code allowed
it, though, so such an error now fails the job.

**Defect 9, narrowed.** A base was collected in the 6 s between a plan and its bundle, and the update exceeded its limit by 53 KB.
A plan that a site downloads now keeps its bases. One that is collected before the lease records the plan still costs its file's
delta. The workload changed too: its renamed file reused three names, so the base at the same path was three builds old, and cost
about 200 KB more than the bound assumes even without a fault. Names are now unique, which also makes this race rarer. A review found
the new workload less strict for that reason, so the original one ran 12 more times with this seed against 286321a, without a violation.
The race was [closed](garbage-collection.md#roots-of-sites-and-the-base-race) later, and the original workload restored. The planner now
compares a file at the same path of an older image with the files of the most similar one.

**Defect 10, fixed.** In `mixed` seed 9703006, a container on a full disk failed with `read-only file system`. Overlayfs mounts
read-only if it cannot create its work directory. Such a mount is now refused, with an error that mentions free space.

**The invalid run.** Three power losses of robots did not finish, and left their filesystems shut down. The injector does not kill
containers, which keep the filesystem busy. The checkers reported 428 I/O errors, and one update that timed out because an agent
could not start. The repetition cut each robot's power a second time, after its container had exited.

**Guards.** `wisp-lab mutate --seed 9200000` detected all 12 removals, including the new `base-search`. `quorum-read` needed a
second attempt, because the mutant refused the admin token during the setup. At 826396b, seed 9250000 detected all 12 in
their first run, and 100,000 site schedules from seed 9,900,000 passed.

**Simulations**, seeds 9,000,000 to 9,099,999 at 1ca5ec7: no violation at sites, or in 553,027 pushes and 550,819 collections.
To review the [rewritten site model](holder-invariant.md), both models ran 500 schedules with each of these defects:

| Defect | Failures at 4c3df2c | At 220076b (of the final check) |
|---|---|---|
| No holder timeout | 35 | 205 (28) |
| Probe replies ignored | 21 | 35 (35) |
| Unreplicated bytes ignored | 10 | 500 (16) |
| Window 64 KiB too large | 0 | 500 (1) |
| Window 32 KiB too large | 0 | 0; 500 (1) since the model rounds requests up |

The faults and the final bound are unchanged, so the three relaxations of the new assertion took nothing from the old test.

**Review of b0bd4c1,** by someone who did not write it, by reading the checker and the workload.

| Change | Verdict |
|---|---|
| Peers of a damaged robot may take 15 s more than the uplink needs for the remaining bytes, counted from the fault | Accepted. The old limit was the site's fastest update plus 15 s, whatever the sizes, so it failed correct runs and passed any run with one update. The new one has no allowance for round trips or installation, and repeated bytes only shorten it. It is lenient for a rollback, whose bytes count as missing although robots may hold them |
| All shared tags are set before the first restore | Accepted, because a tag that is created after a restore does not start at sequence 1. Fault runs no longer create one |
| Every restored shared tag names the same version | Less strict: a restore that exchanged tags would have passed. They name different versions again |

## Damage, clocks and fleet changes

Runs of two minutes, two at once on each of 16 machines of 8 cores.

| Commit | Schedules | Faults | Violations |
|---|---|--:|---|
| 06594d7 | `node-damage`, `robot-damage`, `backup-damage` | 477, 625, 223 | 0 |
| 06594d7 | `fleet`, `clock-jumps` | 350, 174 | 0 |
| 06594d7 | Nine other schedules | 634 | 0 |
| 06594d7 | `retention` | 126 | 2: a whole update was downloaded twice |
| 6a4e16d | `retention`, after the first [fix](site-engine.md) | 290 | 2 of the same kind, and more in runs that were then interrupted |
| 77213fc | `retention`, with the seeds that had failed | 555 | 0 |
| 77213fc | `mixed` | 256 | 0 |
| 77213fc | `robot-damage` | 504 | 3, below |

Of 100,000 simulated site schedules, 20 failed at 06594d7. At 77213fc, seeds 32944, 51018, 75799, 77607, 81176, 82546, 93805, 94110 and 97738 fail, of the first 102,000.

Findings in `robot-damage`, whose repeated bytes are [since fixed](site-engine.md#overlapping-releases):

- Seeds 7300 and 7301, together on one machine: the peers needed 15.005 s and 21.0 s more than the uplink (limit 15 s). Both passed in two shorter
  repetitions. The limit includes planning and decoding, and 7301 had two releases in a row. Seed 2 also exceeds it on an overloaded machine.
- Seed 8801: 6.7 MB were repeated. All robots restarted during the second of two overlapping updates, whose base manifest no running robot had, so
  the new leader requested another plan. It passed once at b8d23ef, which restores such bases.
- Seed 8501, at b8d23ef: 2.0 MB too many for two overlapping updates. The second one had three plans. The cause is not established.

The late peers followed CPU saturation. With two runs of `overlapping-damage` or `overlapping-releases` on 8 cores, some beside simulations, a tag move took up to 2.5 s, and 6 of 8
runs of the former missed the 15 s. With one run on each machine none did, and seeds 7300 and 7301 passed. The limit is unchanged.

Of 1,490 faults in runs with a machine each, during and after those fixes, one failed: `robot-damage` seed 50304 exceeded the limit by 97 KB, in a single update. The fault killed all three agents,
and restarted the leader with failing reads. That robot got the lease again, requested a window, and yielded 0.4 s later. The promise allows 1 MiB for each of these two failures of a leader,
but the checker counts one fault. The checker is unchanged. A new leader could request less until a peer has copied its first segment, which would delay every takeover.
The [next section](#the-check-of-release-2) has the change that was made instead.

Two `backup-damage` runs at b8d23ef reported a version as not retrievable. In the one whose output was logged, the restore had listed that version as
damaged on standard output, and the harness read only the error, which names the first. They also showed that `wisp pull` of a version whose file
the registry has lost waited without giving a reason. It now fails with the registry's error after three plans.

**Review,** by someone who did not write the changes, by reading: both that correction and running the campaigns after the other packages' tests are
accepted. Nothing checked that a version which a restore reports as damaged really is ([since fixed](bugs/restore-damage-report-is-unchecked.md)).

## The check of release 2

New seeds, and runs of 90 s on machines of 8 cores. earlier-measurements.md has those at 5b51fc4, from seed 77000000.

| Commit | Schedules, first seed | Runs | Faults | Power losses | Failed runs |
|---|---|--:|--:|--:|---|
| cba5024 | All 27, 71000000; longest stall 4.9 s, in a partition | 54 | 1,831 | 494 | 0 |
| cba5024 | Seven separate machines, 72000000; 3 partitions, a slow disk, 33 updates | 1 | 21 | 18 | 0 |
| cba5024 | Site simulation, 71000000 | 100,000 | | | 0 |
| def5f10 | All 27, 73000000, and 50304 three times; longest stall 4.6 s | 60 | 2,000 | 529 | 0 |
| def5f10 | Site simulation, 73000000 | 100,000 | | | **1** |
| 3339911 before its rebase | `robot-damage` and `overlapping-damage` for 2 minutes, 75020100 and 50304 | 16 | 475 | 0 | 0 |

**Seed 50304: the system was changed, not the checker.** A starting agent verifies its stored segments, but took read errors for holes, so it could
lead again with a failing disk. Since 3339911 it counts them, as a running agent does. Only the unit test shows the gain, because the seed also passed
three times without the change. A robot that stores no segment still learns of its failing disk only after it has requested a window.

**Open: `overlapping-damage` seed 77001001 at 5b51fc4,** 7.1 MB beyond the missing bytes. After restarts at the end of an update, the leader still stored
407 bytes of the plan of a cancelled build, whose successor was ready. It compared the next update's plan with that one, discarded the new plan, and downloaded
from the cancelled one for 3 s, before that update's fault. eaaca70 had just raised the size of a base that is worth finishing. Whether that is the cause was not tested.
A leader now ignores a similar file of a cancelled plan unless the site has begun it. A unit test covers that. One further run of the seed had 1.5 MB of excess in 25 faults,
but its timing does not repeat, so that is weak evidence.

**Open: simulation seed 73020999.** One fault stops four of five robots. The survivor, which is no holder, repeats 5 segments of a download that the others had finished.
When one holder returns, the new plan of another image repeats at least 28 more. The limit is 32, and the two losses appear to be counted separately.

**Two removed guards went undetected** ([since fixed](bugs/fault-runs-miss-removed-syncs.md)), in 113 and 116 power losses. The mutation `object-fsync` no longer removes the per-file syncs of small batches, but a
build without those also passed 300 power losses. Probably the `syncfs` that prepares an image's root filesystem covers its objects. `directory-fsync` probably has no effect because
the state files are now overwritten in place.

**Review of the changes to tests since 62b570f,** by reading. No checker of package `history` and no limit of a simulation has changed.

| Change | Verdict |
|---|---|
| `backup-damage` no longer falls back to the first snapshot | As strict or stricter |
| The collection simulation compares values | Accepted: it models etcd more closely |
| The site simulation adds overlapping releases, inline plans, withdrawn credits and installations | Stricter |
| Nine regression seeds of the site simulation were replaced | Accepted, because the draws have changed. All nine still pass |
| A withdrawn offer must have no inline bytes, instead of being empty | Accepted: only those bytes count against the window |

## A stricter single-transfer, and further schedules

A review of release 2 listed what these runs could not show. 0707161 and 72599c1 close these gaps:

| Gap | Change |
|---|---|
| Every registry fault during an update allowed 1 MiB, and an update lasts until its own faults have ended | The harness polls the robots' state files every 20 ms. A registry fault counts only before the first robot is ready, a site's fault only before all are, and `delay` never. Damage always counts, because a repair does not wait for peers |
| A rollback was bounded like a new build | It has no missing bytes, unless a disk was lost or damaged during the previous update. That also shortens the time limit of a damaged robot's peers |
| No tag was created after a restore | One is created after each backup, and again after the restore |
| The first node got all damage, and every lost disk of `overlapping-faults` | The seed selects the node |
| No paused rollouts, and no added or removed nodes | The schedules `paused-rollouts` and `membership`. They are in the default campaign, but not in CI |
| Seed 73020999 of the site simulation was not listed, and 12 regression seeds had been removed | All are in `TestSimulatedSchedulesThatHaveFailed`. The draws have changed since they failed, so they need not reach the cases that they describe |
| Two scenarios had been removed or reduced | `idle-traffic.toml` and `fleet/2400-robots-medium.toml` restore them. Tests parse them, but neither has run again. One site had exceeded the former's limit |

With seeds from 81000000 and 40 s each, `paused-rollouts`, `membership` and `corrupt-segments` passed with 36 faults. The stricter checker failed
`retention` with seed 10 and 45 s, by 82 KB, at 72599c1. Seed 2, which CI runs, failed once in four runs, by 781 KB; that run's cause was not traced.
After the [planner's fix](bugs/cancelled-base-displaces-complete-base.md) for seed 10, seed 2 passed 15 of 15 runs, at least 319 KB below the limit.

## Overlapping schedules on saturated processors

Two campaigns of `overlapping-releases` and `overlapping-damage` from seed 89400000 ended early, each on `contained-damage`. No other checker failed.

| Commit | Machine of 32 cores | Faults | Late updates of a damaged robot's peers |
|---|---|--:|---|
| 3878804 | 8 runs beside other checks; load average about 170 | 95 | Seed 89400003: 25.0 s for a limit of 20.3 |
| 32f7d57 | 16 runs; load average about 150 | 196 | Seed 89400003: 22.6 s for 20.6. Seed 89400001: 25.1 s for 20.1 |

In the first, the leader waited 4.8 s for the plan of a manifest and 7.6 s for that of the files and its first bundle. The other two traces were not read.
With only those two seeds running, the slowest of 37 updates took 9.7 s. That points to the known delay on saturated processors, which remains open; it is no fix.

Seeds 443001 and 443005 later missed the limit of about 20 s by 3 s, with 14 runs at once. Their logs were gone, so both ran again with different shares of a processor:

| Processor | Slowest update of seed 443001; of 443005 |
|---|--:|
| 4 cores at raised priority | 11.5; 12.5 s |
| 32 cores, with a load average of 50 to 90 | 13.7; 17.6 s, and 10.6 s in a profiled run |
| One core of that machine | **52; 71 s**, and all six updates with a fault were late |

The profiled run used 174 CPU s for 60 s of faults, so 14 such runs need about the whole machine. The agents and nodes had 81% of that. Of the total, 22% encoded bundles, and 19% decoded them, in part to verify an encoding.
In the update of 17.6 s, the damage caused no takeover and no timeout. The two builds took 10.7 s to download, twice the time of the link, and the leader waited 2.7 and 3.8 s for their plans. Of those, the registry's answers with
the first bundle took 1.7 and 3.0 s, and the searches and manifests the rest.

So the misses come from the processors, and not from the handling of damage. The product leaves the uplink idle between two builds while it plans the second, which load prolongs. Planning that build
earlier, against the claim of the first, happens only for its estimate, and a review had discarded that plan. The engine and the limit are unchanged.

## A pause that a site had already reached

`paused-rollouts` with seed 3 failed `linearizable-tags`. The first suspects were the shared read barrier, the fleet's running totals and pushed notifications. None was involved:

| Second | Operation | Sequence | Version |
|--:|---|--:|---|
| 16.6 | `rollout start` of a version that the robots still stored | 24 | Candidate |
| 16.7 | A robot is ready | 24 | Candidate |
| 18.6 | `rollout pause`, as the workload recorded it | 25 | The tag's |
| 19.3 | `wisp pull` | 26 | Candidate |

A ready site keeps the candidate of a pause, with the sequence after the pause's, so the pull was right. The workload recorded every pause as a return to the tag's version.
That held for as long as each candidate took longer to arrive than the 2 s before the pause, and no pull fell between the pause and the resume of one that did not.

| Option | Result |
|---|---|
| Accept either result of a pull after a pause | Rejected: a site could alternate between them |
| Record what the pause's event says | Rejected: a registry that lets every site keep the candidate would pass |
| Record that the site keeps it if the event says so and a robot's disk has the candidate | Chosen: each pause still has one valid result, and the old one unless both hold |

The event is read after the pause's interval has ended, so that interval is no longer than before. Seed 3 then passed, and its pause with sequence 25 was again the only one of 13 that the site had reached.

## A resumed plan that ignored a later image

`overlapping-releases` with seed 2 failed `single-transfer`: 8.69 MB for 5.86 MB of missing bytes, with one fault. The first guess, that the workload had miscounted, was wrong.
The site had received 4.25 MB of its first build, installed the second, and returned to the first. It resumed the first plan, which has no bases, and kept it after two reviews,
although the second build had bases for its edited files. The leader then estimated a replacement's cost by itself. Which term of that estimate was wrong was not traced, because that code is gone.

Since 6d5bd68c the registry compares the encoded sizes. With the same seed the site resumed that build's plan, replaced it after the review, and received 6.22 MB, with one fault.
None of the plan's bundles had arrived that time, so the planner was also tried with files of the same shape, after 0.7, 2.5, 4.25 and 7 MB: it replaced the plan each time, and sent at most the missing bytes and 135 more.
`TestReviewReplacesAResumedPlanIfALaterImageHasABase` fails if `estimateRest` counts a delta with its decoded size.

## Mistakes in the harness

- Runs passed while every OCI push failed with 404, because a failed write violates nothing. OCI pushers, collectors and lease clients must now
  succeed once after the faults. Defect 4 was likewise found by reading errors, and only then got a checker.
- The harness polled robots through the product's store package, which syncs directories and quarantines files. It now reads the
  state file directly.
- Consecutive node failures could both delay one pull. The `failover` schedule now separates them by the limit.
- The first OCI audit compared parsed manifests with `compare.Images`, which reported a difference between manifests that print
  identically, and failed six runs that the table omits. It now compares digests.
- Two runs on separate machines were invalid. In one the observers were stopped before the last updates. In the other, the binary
  was replaced by one with another store format, minutes after the faults, while observers still ran. The checkers reported both.

## Not covered

Torn sectors, key rotation, uplink limits and the snapshotter. Only the [runs of rollouts](rollout-fault-runs.md) have activation hooks and agents of release 3. Sites have three robots, and images are 7 to 16 MB.
A damaged machine runs on FUSE, so it loses no writes at a power loss and starts no container.
