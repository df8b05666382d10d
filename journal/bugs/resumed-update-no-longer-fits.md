# An update that had fitted stalled after a pause or a restart

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** With 109 MB free, an update of 40 MB stalled after 35 MB, for lack of disk space. Release 2 finished it.

**Cause.** The estimate of temporary files included up to 16 bundles that are decoded ahead, although those occupy the reserved space of files that are not written yet. A first attempt hid that, because it knows the size of few segments.

**Fix.** The estimate has one such bundle for each open group of files, except for sparse files and large bundles.

**Cost.** None. A resumed update still needed those temporary files free beside all of its files and segments, which a first attempt checked only before the segments arrived. [One estimate](../space-estimate.md) closed that.

**Test.** `TestInterruptedDownloadIsFinishedInLittleSpace`. `TestResumedUpdateNeedsTheSameSpaceAsItsFirstAttempt`.
