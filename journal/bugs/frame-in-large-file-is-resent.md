# A zstd or xz stream in a large file was resent

**Found by** an independent model's test.

**How it showed.** One inserted byte in the zstd frame of an initramfs above 32 MiB cost 7.6 MB.

**Cause.** Windows and copies cut the frame, and the repair of cut streams knew only deflate. A file that shrank also lost the end of its base from its last window.

**Fix.** The index marks the intervals with frames. Each run of changed frames gets its own pieces, against the changed run of the base that shares most anchors, unless equal chunks promise as much.

**Cost.** The planner decompresses the changed frames of both sides once.

**Test.** `TestEditsAtEverySizeLimit/initramfs`.
