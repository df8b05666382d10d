# The unchanged start of a gzip file was recompressed

**Found by** an independent model's test, before the release.

**How it showed.** A disk.img.gz of 13 MB with 1.9 GB of plain bytes, edited near its end, cost 415 KB and 90 s of CPU time; with release 4, 186 KB and 37 s. It now costs 177 KB and 6 s.

**Cause.** A file of up to 32 MiB has no chunks, so all pieces of its stream were expanded. The [fix for large maps](large-map-is-resent.md) had raised the limit of the expansion from 32 to 256 times the file's size.

**Fix.** The leading pieces whose compressed bytes are equal in the base become one copy.

**Cost.** One more read of those bytes.

**Test.** `TestEqualPrefixOfADividedStreamIsCopied`.
