# A reverted range between the samples of a sketch was sent again

**Found by** an independent tester (a model), part: robots.

**How it showed.** Build 2 replaced 18 MiB of a 40 MiB file from offset 1 MiB, and build 3 was build 1 with one changed byte. It cost 18.9 MB, and now costs 1.1 KB.

**Cause.** [The earlier fix](partly-reverted-file-is-resent.md) compared sketches, which cover only the start, the middle and the end of a file.

**Fix.** If the sketches of a file of 1 MiB or more agree, 32 evenly spaced samples are searched in the base, within 32 KiB of their offsets. If two are
missing, earlier versions are compared. That detects every replaced range of a sixteenth. Chunk lists would be exact, but would read up to 64 whole
files and their bases before a plan could be looked up. So they are used for the first 64 MiB of files, where they detect any replaced 64 KiB, and samples for the rest.

**Cost.** A node reads up to 64 MiB of files and their bases, and 2 MiB for each further file, once for each set of bases. A larger shift, or an edit within a gzip or zstd file,
also counts as a replacement, so sites with different histories share fewer plans.

**Test.** `TestReplacedRangeIsDetectedAtEveryOffset`, `TestSmallRevertedRangeIsNotSentAgain`, `TestSamplesDetectAReplacedSixteenth`. `TestKnownIssueSamplesMissASmallReplacedRange` shows what remains.

**Tried.** Without the limit of 64 MiB, a replaced range of 250,000 bytes in a file of 512 MiB is detected. That took 1.7 to 2.0 CPU s instead of 7 ms, from memory, and precedes the lookup of a plan for every site
that holds an earlier version. It was not kept: every large update would pay 3.5 to 4 CPU s for each GB, to save at most a sixteenth of a rare file. Chunk lists stored at the push would avoid the reads, and are a new stored format.
