# A typical build, from its push until it runs

## Where the time went

The third of three consecutive builds of the 12 GB image at 1a4990fc, from `scripts/trace_update.py` and `measure-push.sh next`. The client, three nodes and four robots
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
build), because it decoded the plan's last bundles after their segments had arrived. The last bundle was the 32 MB Go program.

## Problem

The stages of a 379 MB build of the 12 GB image had only been timed separately. Temporary timers in all processes gave a timeline of the second of three builds in
[the benchmark](../docs/benchmarks/updates.md#from-a-push-to-the-start), on 32 idle cores. The bounds are estimates from CPU times and the disk's rate.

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

## Changes

The changes were measured together, in one run. Each gain is that of the stage that only this change affects.

| Change | Gain |
|---|---|
| [Two replicas are read instead of three](push-confirmation.md#two-replicas-instead-of-three) | The push ends 1.0 to 1.8 s sooner |
| The pages are uploaded first. The node validates them and looks up all objects meanwhile, and then polls for the missing ones | The plan starts 0.5 s sooner |
| Workers and memory follow the node's size, a plan fills all nodes, and its largest deltas start first | The last bundle is ready 1.0 s sooner |
| 16 reads at once in the search for bases, instead of 8 | 0.1 to 0.2 s |
| 32 descriptors ahead instead of 8, while the known bundles are small | Not separable; at most 0.2 s here |
| Plans and deltas ignore which nodes seem slow, in a cluster of up to three | Not measured. In two of three runs on a loaded machine, nodes disagreed about that after the upload, and encoded up to a third of the bundles twice |

## What the measurement showed

**Wrong guess:** that the precomputed plan is the one that a site gets. That held only for the first build. Robots then keep earlier images, and their offer names those as bases, but their reports,
from which precomputation works, name only the current ones. The registry computed a second plan after the tag moved. Its search for bases competed with the encoders, and 4 of its bundles were new.
That plan took 4 s, and hid the gains in planning and encoding: the totals improved only by about as much as the push.

Precomputation [now uses the standing offers](precomputation.md#offers-instead-of-reports) of the connected sites. Before that, the first build, which has no second plan, was ready 3 to 5 s sooner after its push than the later ones.

The first build was also slower with the changes than without, 15.2 against 14.4 s. It has no timeline, and the host delayed that run's CPUs ten times as much, so the cause is unknown.

## Not built

| Option | Why not |
|---|---|
| Encode bundles during the upload | A bundle's key depends on the grouping of all files. Only files above 16 MiB are alone in theirs, and their bases can still change. The gain is at most the upload's 2 s, more on a slow link |
| Prepare the tree during the download | A stub names the digest of its file, which a recipe omits to save bytes. The layers are written beside the sync instead |
| Smaller bundles | [They cost bytes](encoding-latency.md) |
