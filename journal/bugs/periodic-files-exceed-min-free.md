# Periodic files took more temporary space than was reserved

**Found by** an occasional failure of a test of disk space.

**Symptom.** While it decoded 22 periodic files of 2 MiB, a robot fell up to 5 MB below `--min-free`.

**Cause.** The estimate assumed that repeats read only bytes which are no repeats. Each repeat of a periodic file reads the earlier ones.

**Fix.** The estimate is the union of the ranges that repeats read.

**Cost.** Such an update needs more free space before it starts.

**Test.** `TestTemporarySizeCoversRepeatsOfRepeats`.
