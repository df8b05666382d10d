# Planner and encoder disagreed about the decoder's memory

**Found by** an independent model's test.

**How it showed.** A change of three lines in a Go executable of 108 MB cost 18.3 MB, against 16 KB with release 3, without a warning.

**Cause.** The planner kept a file whole if its size and its expansion fit in 256 MiB. The encoder deducted the 20 MiB of `CodecArchive` whenever that codec was offered, also from an item that does not use it,
and silently dropped an expansion between the two limits.

**Fix.** Both use `bundle.GetMaxExpandedSize`. An item that leaves no room for `CodecArchive` is encoded without it, and logs a fallback if nothing else can expand it.
That limit also bounds the expansion itself, so streams that the planner has not measured stay compressed, instead of costing the whole expansion.

**Cost.** An item within 20 MiB of the limit is expanded twice if its first expansion needs `CodecArchive`.

**Test.** `TestEveryItemThatFitsTheDecoderIsExpanded`.
