# A changed stream was encoded against another one

**Found by** an independent tester (a model), part: clients.

**How it showed.** A build removed one member of a 41 MB zip file, and appended 100 KB to the next. That cost 8 MB, where release 2 sent 110 KB. It
was a regression of [the fix for streams in large files](gzip-in-large-tar-is-resent.md).

**Cause.** The base stream was chosen by position, which the removal had shifted. Its pieces then replaced copies that had covered 99% of the stream.

**Fix.** A stream gets its own pieces only if it ends with a range that is mostly changed. If that range is short, the copies before it stay. The base
is the stream that has the last equal chunk before the change, or else the one of the most similar size.

**Cost.** None.

**Test.** `TestChangedStreamFindsItsBaseAfterARemovedOne`.
