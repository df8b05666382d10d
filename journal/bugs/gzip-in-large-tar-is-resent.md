# A gzip stream within a large file was sent again

**Found by** an independent tester (a model), part: content.

**How it showed.** One byte inserted into a gzip member of a 36 MB tar file cost 8 MB.

**Cause.** Above 32 MiB, only a file that starts like an archive was cut at the bounds of deflate blocks. Otherwise a window began within the stream,
and could not expand it. The same held for an archive of which less than half had changed.

**Fix.** After the alignment by chunks, each stream with at least 32 KiB of changes in such windows gets its own pieces, against the nearest stream of
the base. A first attempt still cost 5.7 MB: it divided the stream, and zlib's level 1 is not reproduced from the middle of a stream. A stream that
expands to at most 64 MiB is therefore one piece.

**Cost.** The plan indexes the streams of both versions of a file of 32 MiB to 1 GiB with 32 KiB of changes.

**Test.** `TestChangedStreamInLargeFileIsExpanded`.
