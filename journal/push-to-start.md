# A typical build, from its push until it runs

## Where the time went

The third of three consecutive builds of the 12 GB image at b955f4ec, from `scripts/trace_update.py` and `measure-push.sh next`. The client, three nodes and four robots
(2 Mbps, 600 ms) shared an idle 32-core VM and its one disk. The three builds took 17.1, 17.8 and **18.5 s**, and with release 3, in turn, 20.4, 24.6 and 23.9 s.

**The limit is 5.7 s.** A tag moves only after two replicas of the 3.9 GB have been read, which takes 3.4 s at the 2.3 GB/s of `dd`. The 100 CPU seconds of scanning, uploading and
encoding fit beside that. Then come 0.3 s for the tag to reach the site, 1.6 s for 400 kB on the uplink, about 0.3 s to decode and sync the last bundle, and 0.1 s for runc.

| Phase | Starts at, s | Half done | 90% | Last | Limit of its duration |
|---|--:|--:|--:|--:|---|
| Client: scan, flatten, find missing | 0 | | | 1.5 | 0.5: inflating the largest new layer |
| Client: 22 batches, of 0.64 s each | 1.5 | 3.3 | 4.2 | 4.5 | 0.4: 12 CPU seconds |
| Nodes: replica reads; commit | 0.7 | | | 5.5; 5.7 | 3.4 |
| Nodes: compare bases; plan | 4.6 | | | 5.4; 8.5 | 0.2 |
| Nodes: 31 bundles | 8.6 | 10.2 | 11.6 | 12.5 | 1.9: the largest Go program |
| Robots: recipe arrives; is decoded | 10.1 | 11.2 | 11.3 | 11.3 | 0.1 |
| Robots: segments arrive | 10.1 | 13.3 | 13.8 | 13.8 | 1.1: 280 kB in this build |
| Robots: files are decoded or copied | 11.3 | 15.6 | 16.2 | 16.2 | 1.1: 35 CPU seconds |
| Robots: pages, sync, layers, state | 15.4 | 17.3 | 17.8 | 17.8 | 0.3 |
| Start on one robot | 17.9 | | | 18.5 | 0.1 |

| Seconds until its part ended | Computing | On disk | Sending | Waiting | Mostly for | CPU seconds |
|---|--:|--:|--:|--:|---|--:|
| Client | 3.0 | 0 | 0.4 | 2.3 | Its six batches to be synced, then the replica reads | 12 |
| The node with the plan | 13.4 | 0.4 | 0.7 | 0.5 | | 82 |
| The other nodes | 7.9, 9.4 | 0.8, 1.0 | 0.8, 0.9 | 4.6, 5.5 | That node's plans | 26, 30 |
| Each robot | 6.1-6.5 | 0 | 0.3-0.5 | 10.4-10.9 | The tag (6.0 s), then the plan and its descriptors (4.0 s) | 13 |

A process counts as computing when it uses half a core, so reads beside computation do not show as disk time. On average 11 of the 32 cores were busy: the job is a chain of
mostly serial steps. The nodes' rows include a second plan, from the previous version alone, which no site waited for. The last robot was last by 0.5 s (2.0 s in the first
build), because it decoded the plan's last bundles after their segments had arrived. The last bundle to be encoded was the 32 MB Go program.
The bundles' last two figures are from the arrival of their descriptors. This run's sampler took about 18% of a robot's CPU time; it has since become cheaper.

## Changes that followed

They were measured in two groups. Each gain is that of the phase that the change affects, in the third build, except that the last figure of the second group is from a fourth build.
The totals of the three builds were 14.7, 15.1 and 15.4 s after the first group, and 18.1 (on a busy host), 13.9 and 13.5 s after the second, against release 3's 23.5, 27.0 and 23.4 s.
None was meant to change a plan. The uplink carried 401, 441 and 280 kB before, and 401, 441 and 281 kB after the first group.

| Group | Change | Phase | Before, s | After, s |
|---|---|---|--:|--:|
| 1 | A batch releases its slot among the six senders when its body is sent, and 16 may wait for their sync | Upload | 3.0 | 2.1 |
| 2 | 24 may wait, which covers the build | Upload | 2.1 | 1.7 |
| 2 | Cached layers are merged while the new ones are scanned | Scan to stored pages | 1.10 | 0.96 |
| 1 | Index lookups in 16 ranges instead of 4 | Until the first replica is read | 0.7 | 0.5 to 0.6 |
| 1 | Nodes decode chunks concurrently, and compare the manifests during the upload | Last batch to the plan's start | 0.9 | 0.5 |
| 2 | `HasReplacedFile` reads the largest files first, and stops if they decide. This includes [the cache of sketches](planning-many-bases.md) | The same | 0.5 | 0.3 |
| 1 | Changed entries come from a merge of two sorted lists, not from sets of all contents. The largest files are read first, their versions at once | Search for bases | 1.5 | 1.1 |
| 1 | No subset is built if over half of the entries are in changed chunks, and only the needed bases are indexed | Encoding the recipe | 0.9 | 0.2 |
| 1 | A robot decodes pages and base manifests concurrently | Decoding the recipe | 1.2 | 0.8 |
| 1 | The changed chunks of a layer are decoded and indexed concurrently | Layers, for each robot | 1.2 | 0.6 |
| 1 | The writeback's rate grows quickly again once it is 1.4 times that of the last stall | Not separable. On a simulated 1 GB/s disk with one early stall, it averages over 500 MB/s for 5 s instead of 140 | | |
| 2 | A stall below 70 ms lowers that rate only if another follows within 250 ms | Commits waiting for the writeback, for each robot | 0.5 | 0.13 |

**Wrong guess:** that the upload was bound by its 12 CPU seconds. A batch mostly waits for two etcd commits and its own syncs, behind the replica reads that saturate the disk.

**Wrong guess:** that decoding bound the robots. One delayed burst, probably from another process's journal commit or a busy CPU, set the writeback to 31 MB/s, and it then needed 4 s to reach 200 MB/s.
With both changes, the application's longest `fdatasync` on the eMMC throttle was 56, 68, 43 and 75 ms, against 25, 75, 43 and 109 ms before, alternately on a loaded machine.
That was the 1.2 GB image with 135 MB of writes; the 12 GB image was not repeated on that throttle.

## Where the time went in release 4

A fourth build at 817a11e2, traced in the same way: **14.3 s**. It cost 501 kB, so its limit is 6.1 s. That is 2.3 times the limit, and the aim was 2.

| Phase | Starts at, s | Half done | 90% | Last | Limit of its duration |
|---|--:|--:|--:|--:|---|
| Client: scan, flatten, find missing | 0 | | | 1.1 | 0.5 |
| Client: 23 batches, of 0.9 s each | 1.2 | 2.3 | 2.8 | 2.8 | 0.4 |
| Nodes: replica reads; commit | 0.6 | | | 3.8; 4.1 | 3.4 |
| Nodes: compare bases; plan | 2.9 | | | 3.1; 5.2 | 0.2 |
| Nodes: 34 bundles | 5.3 | 7.2 | 8.2 | 8.9 | 1.9 |
| Robots: recipe arrives; is decoded | 6.7 | 7.8 | 7.9 | 7.9 | 0.1 |
| Robots: segments arrive | 6.7 | 10.3 | 11.1 | 11.3 | 2.0 |
| Robots: files are decoded or copied | 7.7 | 12.7 | 12.8 | 12.8 | 1.4: 46 seconds in decoders |
| Robots: pages, sync, layers, state | 12.5 | 13.7 | 13.8 | 13.8 | 0.3 |
| Start on one robot | 13.8 | | | 14.3 | 0.1 |

| Seconds until its part ended | Computing | On disk | Sending | Waiting | Mostly for | CPU seconds |
|---|--:|--:|--:|--:|---|--:|
| Client | 2.0 | 0 | 0.4 | 1.6 | The replica reads | 12 |
| The busiest node | 9.2 | 0.3 | 0.8 | 0.5 | | 64 |
| The other nodes | 6.7, 7.0 | 0.6, 0.8 | 0.6, 0.9 | 2.0, 2.4 | The plans | 30, 32 |
| Each robot | 5.1-5.5 | 0-0.2 | 0.4-0.7 | 7.6-8.0 | The tag (4.4 s), then the recipe (2.3 s) | 14-16 |

The robots were ready within 0.4 s of each other. All wait for the same chain: the largest Go programs are encoded last, sent last and decoded last.

## Bundles in the order of their arrival

The changes were traced with one node on a machine with a load average of 40 to 280, so only intervals that depend on the uplink, and counts, are reliable. They were not timed one by one on an idle machine.

| Change | Measurement | Before | After |
|---|---|--:|--:|
| Small bundles are credited ahead of one without a descriptor | Last descriptor to last segment, three builds on tmpfs | 1.90, 1.37, 1.30 s | 0.72, 0.72, 1.44 s. **Reverted: it cost bytes** |
| All small descriptors are requested with the first 8; the plan does not wait 0.4 s for a large first delta | Plan computed to last descriptor, in the table below | 3.7 s | 2.6 s, with faster encoding |
| A robot starts the bundles that have arrived, and decodes alone while an earlier descriptor is missing | Last segment to last file, below | 1.8 s | 1.5 s |
| Commits run in the background, and one starts when 128 files remain | The commit after the last file, one loaded run each | 0.87 s | 0.20 s. **Not confirmed below; the early commit is removed** |
| Only the missing pages of the manifest are written | Bytes that a robot writes, below | 587-633 MB | 557-579 MB |

The fixes of safety since release 4 did not slow a start: `wisp run` of the 12 GB image took 0.31 to 0.40 s before and 0.30 to 0.43 s after them, in five alternating runs, with 210,292 and 210,587 system calls.
By reading, they add a few small file reads to an installation. A robot was ready 0.41 s after the push of one file, against 0.46 to 0.62 s with release 4.

## Where the time goes now

[Four builds](../docs/benchmarks/updates.md#from-a-push-to-the-start) took 15.8, 11.9, 14.3 and 13.8 s, and with release 4, in turn, 14.6, 15.9, 13.7 and 15.3 s. **The target of 11.4 s is missed, and the ranges overlap.**
The fourth was traced. It cost 510 kB, so its limit is 6.1 s. The times are seconds from the start of the push.

| Phase: start; half; 90%; last | Release 4 | 2f9840c77 |
|---|---|---|
| Push | Until 4.7 | Until 5.1 |
| The site's plan | 3.6 to 5.7 | 3.4 to 5.4 |
| Robots: descriptors arrive | 6.5; 8.5; 8.9; 9.4 | 5.8; 7.3; 7.7; 7.9 |
| Robots: recipe arrives; is decoded | 7.1; 8.2; 8.4; 8.4 | 6.5; 7.5; 7.5; 7.5 |
| Robots: segments arrive | 7.1; 10.9; 11.6; 11.8 | 6.5; 8.8; 9.7; 9.9 |
| Robots: files are decoded or copied | 8.2; 13.4; 13.6; 13.6 | 7.5; 11.0; 11.4; 11.4 |
| Robots: pages, commit, layers, state | 13.2; 14.6; 14.7; 14.7 | 11.0; 13.1; 13.2; 13.2 |
| Start on one robot | Until 15.3 | Until 13.8 |

| Seconds of each robot | Computing | On disk | Sending | Waiting, mostly for the tag and the plan | CPU seconds |
|---|--:|--:|--:|--:|--:|
| Release 4 | 5.8-6.2 | 0.2-0.4 | 0.2-0.3 | 7.8-8.2 | 14-16 |
| 2f9840c77 | 6.2-6.6 | 0-0.2 | 0-0.1 | 6.3-6.6 | 17-18 |

The files are complete 2.2 s sooner, but the step after them grew from 1.1 to 1.8 s. The last robots were last because of their commits.

**Wrong guess:** that the early commit would end before the last file. It did on tmpfs and in one run on a disk. Here the commits of the four robots took 8.5 s in all, and ended 1.6 s after the last file.
The robots share one ext4 without a journal, so each syncs all 5,400 files, and all wait for one lock to rename. Those syncs may also lower the writeback's rate. The runs of 15.8 and 14.3 s have no trace, so it is unknown whether they had the same cause.
The early commit of 2c322069 was therefore removed, since no run on an idle machine showed a gain. The four builds were not repeated without it, so it is not proven to be the cause.

## What stands in the way

| Obstacle | Measurement | What it would take |
|---|---|---|
| The commit of 5,400 files | 1.6 s after the last file | A trace of the slow runs, and a disk for each robot. With a journal, a commit needs one sync |
| The push and the plan | No descriptor before 5.8 s, against 3.7 in the limit | See [the push](push-confirmation.md) |
| The uplink | 2.1 s for 510 kB, beginning only after the first bundles are encoded | Encoding that ends before the tag moves |
| A credit follows its descriptor | One round trip, 0.6 s, for every bundle that is not encoded with the plan | Credits for parts of unknown size. Nodes, edges and the window would all change; not tried |
| A robot's CPU time rose | 57 decodings at the site instead of 42, and 3 CPU seconds more. On the loaded machine it was from 2% less to 29% more | Not separated from the nodes' use of the same cores |
| The codec has no hot spot | Of 10 CPU seconds on a robot that shares its decoding, the largest function of the codec has 4%, and system calls 36% | Another codec, at a cost in bytes |
| A robot applies a peer's patch twice | 0.45 CPU seconds | Storing the content instead costs about as much; not built |
| The recipe takes 1.0 s to decode | It ends before most segments arrive | Nothing, until the rest is faster |
| The lab's robots share inodes, so their stores cannot be sealed | A start takes 0.4 s, and looks up 170,000 files | 12 GB of disk for each robot |

The builds cost 1.9 to 4.4 kB more than with release 4, or 0.69 to 1.04%. The credits of bb09a154, which preceded a bundle without a descriptor, were the cause in a smaller test, so 5e43c089 reverts them.
They followed each arriving descriptor, and the site sent 121 packets for the first build instead of 75.

That test pushed three builds that edit 200 MB of programs and up to 5,000 source files to one node, for two sites of one robot at 2 Mbps and 600 ms, on a loaded machine. The table has the range of uplink IP bytes, in kB.

| Version | Runs | First build | Second | Third |
|---|--:|--:|--:|--:|
| Release 4 | 3 | 318.2-321.3 | 3,571.3-3,572.8 | 560.1-561.1 |
| With those credits | 1 | 323.8 | 3,580.5-3,580.7 | 562.4-562.9 |
| With them, but without the early descriptors of 82006600 | 1 | 322.2-322.4 | 3,574.4 | 560.5-561.0 |
| **Without them** | 3 | 318.5-321.6 | 3,570.6-3,572.0 | 560.5-560.8 |
| Without both | 1 | 318.4 | 3,570.1-3,570.5 | 558.5-559.3 |

The first build varies by 1% between runs of one version. The 12 GB builds were not repeated after the revert, which gives up the gain of up to 1.2 s above.

The 1.2 GB image is bound by one file. In one traced build on 8 cores of a loaded machine, the robots were ready 2.75 s after the push: 0.2 s of planning, 1.3 s to encode
the 20 MB Go program, 0.45 s on the uplink, 0.6 s to decode and copy it, and 0.2 s to sync. None of the changes above shortens that chain; only [a faster codec](encoding-latency.md) would.

## Earlier: the first timeline

The stages of a 379 MB build of the 12 GB image had only been timed separately. Temporary timers in all processes gave a timeline of the second of three builds in
[an earlier benchmark](earlier-measurements.md#from-a-push-to-the-start-before-and-after-its-changes), on 32 idle cores. The bounds are estimates from CPU times and the disk's rate.

| Stage | Before, s | After, s | Bound, s | What limits it |
|---|--:|--:|--:|---|
| Scan, flatten, find missing | 1.36 | 1.32 | 0.7 | Flattening 200,000 entries is serial, and follows the scan |
| Upload | 2.12 | 2.10 | 0.5 | About 10 CPU seconds in 6 requests, beside the replica reads |
| Replica reads, beside both | 5.3 | 3.6 | 3.4 | The shared disk |
| Last upload to the start of the plan | 0.61 | 0.11 | 0 | |
| Plan from the previous version | 1.47 | 1.47 | 0.5 | Serial passes over whole manifests, because the edits touch most chunks |
| 33 bundles | 3.8 | 2.8 | 1.9 | The largest Go program |
| **The site's own plan, from the tag move on** | 3.8 | 4.2 | 0 | See below |
| Robot: load the recipe | 1.1 | 1.1 | 0.4 | A round trip, and the whole base manifest |
| Robot: download and decode | 4.0 | 3.8 | 2.2 | 438 KB on the uplink, and the late bundles of that plan |
| Robot: sync, layers, state | 1.6 | 1.5 | 0.8 | |

### Its changes

The changes were measured together, in one run. Each gain is that of the stage that only this change affects.

| Change | Gain |
|---|---|
| [Two replicas are read instead of three](push-confirmation.md#two-replicas-instead-of-three) | The push ends 1.0 to 1.8 s sooner |
| The pages are uploaded first. The node validates them and looks up all objects meanwhile, and then polls for the missing ones | The plan starts 0.5 s sooner |
| Workers and memory follow the node's size, a plan fills all nodes, and its largest deltas start first | The last bundle is ready 1.0 s sooner |
| 16 reads at once in the search for bases, instead of 8 | 0.1 to 0.2 s |
| 32 descriptors ahead instead of 8, while the known bundles are small | Not separable; at most 0.2 s here |
| Plans and deltas ignore which nodes seem slow, in a cluster of up to three | Not measured. In two of three runs on a loaded machine, nodes disagreed about that after the upload, and encoded up to a third of the bundles twice |

### What the measurement showed

**Wrong guess:** that the precomputed plan is the one that a site gets. That held only for the first build. Robots then keep earlier images, and their offer names those as bases, but their reports,
from which precomputation works, name only the current ones. The registry computed a second plan after the tag moved. Its search for bases competed with the encoders, and 4 of its bundles were new.
That plan took 4 s, and hid the gains in planning and encoding: the totals improved only by about as much as the push.

Precomputation [now uses the standing offers](precomputation.md#offers-instead-of-reports) of the connected sites. Before that, the first build, which has no second plan, was ready 3 to 5 s sooner after its push than the later ones.

The first build was also slower with the changes than without, 15.2 against 14.4 s. It has no timeline, and the host delayed that run's CPUs ten times as much, so the cause is unknown.

### Not built

| Option | Why not |
|---|---|
| Encode bundles during the upload | A bundle's key depends on the grouping of all files. Only files above 16 MiB are alone in theirs, and their bases can still change. The gain is at most the upload's 2 s, more on a slow link |
| Prepare the tree during the download | A stub names the digest of its file, which a recipe omits to save bytes. The layers are written beside the sync instead |
| Smaller bundles | [They cost bytes](encoding-latency.md) |

## Concurrent pushes

A node admits 32 uploads, so two pushes with 24 active batches each exceed its limit, and every refusal wastes up to an HTTP/2 window. After its first repeated request, a push therefore returns to 6 active requests.
Four pushes went through one node at 30 ms, while the two others were paused for 80% of the time. The table has the bytes that they sent beyond their files, in single runs on a loaded machine.

| Size of each push | Release 3's client | Before | After |
|---|--:|--:|--:|
| 150 MB | 0.2% | 6.2 and 7.5% | 2.5 and 4.8% |
| 450 MB | Not measured | 26% | 7.8% |

The refusals do not end at once, because the batches that are already active continue.
