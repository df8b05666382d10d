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
