# A nested archive stalled a nearly full robot

**Found by** an independent model's test, before the release.

**How it showed.** A tar.zst of 1.5 MB with 60 MB of plain bytes and a changed changelog.gz required 59 MiB of temporary space.

**Cause.** The [fix for the decoder's memory](nested-archive-exceeds-agent-memory.md) put each nested level above 4 MiB into a temporary file, and also the plain bytes of a base that is 4 MiB larger than its target. The encoder's estimate assumed the largest memory of the delta model.

**Fix.** If the decoder's budget permits, it enlarges its two buffers by the compressed sizes, reserves that memory, and rebuilds the nested level in the buffer that held the expanded base. The estimate calls the same function, with the model's actual memory.

**Cost.** About twice the compressed size of such an archive in memory. A larger archive still needs files: 222 MiB for 112 MB of plain bytes. Two xz files still need their space at once, as before.

**Test.** `TestArchiveThatFitsTheDecoderNeedsNoTemporaryFile`, `TestReportStatesTheTemporaryFilesOfDecoding`.
