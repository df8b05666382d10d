# A copy for release 3 restored an abandoned snapshot

**Found by.** An independent model's test.

**How it showed.** The manual had the copy keep `snapshots/`. After release 3 had added snapshots to it, the next upgrade restored by default one whose packs were absent.

**Cause.** Both formats were ordered by number, and release 3 had used the same numbers again.

**Fix.** Where numbers overlap, the times decide. Ordering all by time was rejected, because a wrong clock would then select a snapshot from before an ordinary upgrade. The manual leaves out `snapshots/`.

**Cost.** In such a copy, the snapshots of release 3 are listed with higher numbers.

**Test.** `TestCopyThatRelease3HasContinuedSelectsItsLatestSnapshot`.
