# The cost of an update that does not depend on the change

## Problem

Changing one file cost an agent 0.7 CPU seconds with 18,000 files and 5 s with 177,230. In a profile of the former, `stat`
was 38% of the samples: every object was looked up before decoding, after decoding, in `SetReady` and in the collection.
Manifest walks were 13%. The agent also encoded a manifest three times, and wrote every page to a temporary file only to
find that the store held it.

## Changes

- Only `SetReady` looks up every file. The lookups before decoding remain for a robot that lacks a base, and those after it
  for an image that `SetReady` refuses.
- A collection lists names, and measures only the objects that it may delete.
- A walk builds no paths. A robot does not re-encode a manifest to prove it canonical, which the registry has done.
- The target is encoded once, and only its missing pages are written.

They were timed together. CPU seconds of one agent on one core, warm ext4, alternating binaries, load average above 100:

| Update | Before | After |
|---|---|---|
| One file of 18,000 | 0.57, 0.70, 0.76 | 0.27, 0.21, 0.21 |
| One file of 177,230 | 5.2, 5.3, 4.8 | 1.9, 2.2, 1.6 |
| All code of the 1.2 GB image, with decoding | 3.6, 3.5, 3.3 | 2.9, 3.4, 2.9 |

## Rejected

The cost is still about 11 µs per file. `SetReady` could skip the pages that it shares with a held image, but a robot would
then report a new image as ready although a reused file was deleted or overwritten. Reusing whole pages in the diff decoder
needs another mtime coder, because the present one adapts to every entry.

## A defect that the new test found

If a reused file had been deleted on a site's only robot, the update stalled. The old image still counted as complete, so it
was a base of every new plan, and every plan omitted the file. A robot whose plan leaves it without content now checks its
images once and withdraws the damaged ones. A damaged base on a robot that is not updating is still found only by its scrub,
its restart or a start of that image.

## Work in proportion to the change

The remaining cost was 11 µs per file, in four places. They were changed and measured together.

| Step | Before | Now |
|---|---|---|
| Decoding the recipe | Loads, diffs and encodes the whole manifest | A recipe between subsets: only the chunks that differ, with the base's other leaves spliced in |
| `SetReady` | Reads every page, looks up every file, calls `syncfs` | Reads the pages that a complete image lacks, and syncs their directories |
| `Commit` | `syncfs`, which waits for the application's writes | `fsync` of each file, up to 512 |
| Collection | After every update | When replaced files may fill a sixteenth of the budget, or 32 images are retired |

The earlier objection to reusing pages, that the mtime coder adapts to every entry, disappears when both sides first cut the same chunks
out of their manifests. The diff format is unchanged. Index pages are rebuilt without reading the reused leaves, because a leaf's position
in its index page bounds its rank; the planner runs that splice itself and sends a whole recipe if it fails.

### Skipping the lookups

| Option | Defect |
|---|---|
| The immutable flag, and directory mtimes | `rm -r` of a data directory fails halfway, after deleting the identity. It needs root and filesystem support |
| Directory mtimes alone | They miss a write to a file |
| fs-verity | Needs a filesystem feature and a kernel option that cannot be assumed |
| inotify in the agent | Chosen at first; starts now use [the flag](immutable-objects.md). A start without a running agent, or before its first pass after a boot, still looks up every file |

A start asks the agent through a socket, and the agent reads its pending events before it answers, so a write that has returned is never
missed and a paused agent only costs 200 ms. Files can still be overwritten by root; that is detected, not prevented.

### Result

CPU seconds, 180,000 small files, one changed, agent as root with its stub layers, load average 100 to 180:

| | Runs |
|---|---|
| First version | 1.79, 1.56, 1.70, 1.90 |
| After the fix below, including about 0.06 of idle time in 10 s | 0.36, 0.35, 0.32 |
| `wisp run` with an agent; without | 0.33, 0.31, 0.32; 1.60, 1.47, 1.53 |

The first version gained nothing. To give the stub layer the directories above a changed chunk, `LoadChanges` added the whole chunks
that hold them. Each of those began inside another directory, so the closure reached back to the first chunk. It now adds single entries.
The target of 0.25 s is missed. Half of the remaining install time is `LoadChanges` reading the entry count of each page, which index
pages do not store.

## A small update after a large one

All figures above were for the first updates after a base of stubs. `BenchmarkUpdate` also changes one file after a scattered 3% build. That
cost 4 CPU seconds, because the cumulative thin layer repeated the 3%. Medians of CPU seconds at 180,000 files, on 4 idle cores, with 5 s of idle time:

| Change | One file | One file after 3% | The same by `wisp pull`, without an agent |
|---|--:|--:|--:|
| Before | 0.29 | 4.06 | 4.44 |
| The seal, [patches](root-filesystem.md#patches), and the three below, measured together | 0.18 | 0.21; at most 0.85 | 0.30 |

- A base stores the entry count of each leaf, so `LoadChanges` no longer opens every page. Putting the counts into index pages would change every digest.
- Its search for an ancestor reads one path of each probed chunk. It used to decode them.
- A small thin layer is synced file by file. `syncfs` also waited for the application's writes.

That run was a fast one: its idle cost was half that of the first row and of later runs. Three of those, with the next changes too, gave 0.22-0.25, 0.27-0.36
and 0.41-0.51 s. Go's collector is then a quarter of the samples, because the heap is small.

The 0.85 s was a collection: an update of over 256 pages counted as replacing unlimited bytes, at that update and the next. It is now measured,
and a collection is due only if the budget may be exceeded. One still runs after 32 retired images, and it reads every page.

At 1.8 million files the cost was 0.59 s. The profile is flat: reading the index pages several times is 17%, and Go's collector 19%.
`SetReady` now keeps the page list of its last image, which saves two of its three listings. A cache of all index pages was rejected, because it would hide a lost one.

## A first pull of small files

180,000 files of 100 bytes take 23 to 38 s and 44 to 71 CPU seconds, against 35 and 56 in one run before, so no gain is shown. Of the samples while objects
were written, renames were 26%, creations 22% and writes 16%; the stubs then take 8 s. Renames and flags now run in parallel, although the kernel serializes
renames between directories. Writing the stubs during the download does not work: a recipe omits the digests of the files that it carries, so the manifest
is known only at the end. The target of 5 s would need fewer than two inodes for each file.

At 1.8 million files a first pull took 13 times as long, and 37 times the CPU time on twice the cores. The cause was not profiled. The parallel renames spun on the
kernel's lock (7% of the samples at 180,000 files), so they now wait for a mutex of the process. The large image was not measured after that.
