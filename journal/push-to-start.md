# A typical build, from its push until it runs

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
