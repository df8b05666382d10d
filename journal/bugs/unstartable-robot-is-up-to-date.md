# A robot that could start nothing was up to date

**Found by** an independent model's test of the fix of wiped-robot-mixes-image-and-directory.

**How it showed.** A first release's files did not fit, and its successor awaited activation. Every start was refused, but `wisp rollout wait --active` succeeded.

**Cause.** A refused start has a zero `StartImage`. It was reported as `ActiveDigest`, where zero means that the ready image is active.

**Fix.** The status reports the pointer's active image in that case.

**Still open.** The successor waits for the activation conditions although nothing runs.

**Test.** `TestFirstImageWithoutItsFilesFailsTheStartCheckAndHidesNoWait`.
