# A deletion resent part of every xz block

**Found by** an independent model's test.

**How it showed.** Deleting 3 MB cost 2 MB with blocks of 24 MiB, and deleting 100 bytes cost 37 MB with blocks of 96 MiB.

**Cause.** A base range of 64 MiB was rounded inward to blocks, so it lacked the successor or was empty. Anchors, which correct a range, came only from deflate streams.

**Fix.** The range has room for three blocks within 144 MiB, is never empty, and is the one with the most anchors of the plain bytes. The record of a zstd frame of an unknown compressor is predicted by the frame that has its samples, not by the first of the range.

**Cost.** The planner decompresses both files, and a robot up to three base blocks for each one that it compresses, which takes over ten times longer.

**Open.** Two blocks above 70 MiB exceed a decoder's memory, so content that moves between them is resent. Part of a block as a base needs a new record.

**Test.** `TestEditsAtEverySizeLimit` for `blocks.xz`, `large-blocks.xz` and `frames.zst`.
