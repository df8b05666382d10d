# A map with over 144 MiB of plain bytes was resent

**Found by** an independent model's test.

**How it showed.** A square of 200 pixels in a PNG map of 13,000 by 13,000 cost 3.8 MB, and so did the same stream after a shell script.

**Cause.** The planner divided only files with the signature of an archive, and a PNG file could be expanded only whole. Between about 60 and 128 MiB, such a file could also share a bundle, whose items have a lower limit.

**Fix.** The planner measures every changed file of 128 KiB or more that samples do not predict, and takes its limits from `bundle.Limits`, like the encoder. Version 4 of the record describes a range of a PNG file; an agent lists `large-streams` if it reads that. Division alone still cost 2.0 MB, because a sparse map has too few distinct seeds to find the shift between a piece and its base range. After expensive blocks of sparse data, the matcher now scans the base for 1 KiB of the target, and moves there. Merely proposing that diagonal failed: a mismatch is so cheap that the beam dropped it first.

**Cost.** One more read of those files. Sites with agents of release 4 no longer share bundles with upgraded ones.

**Test.** `TestEditsAtEverySizeLimit` for `map.png` and `installer`, `TestPNGFileIsCutBetweenBlocks`, `TestGoldenImageRange`, `TestFindFollowsShiftedSparseData`.
