# An earlier command started nothing after a crash before the rename

**Found by** an independent model's test of the failed fix of old-lock-mixes-image-and-directory.

**How it showed.** The agent crashed after the hook's step had begun, before the rename of `current`. Release 4's command then started nothing, without end if the activation check
needed the application. Without a crash, a start failed in three of four runs of random updates.

**Cause.** The state files had no pointer for the reference during that interval.

**Fix.** The state files have the real pointer again.

**Cost.** old-lock-mixes-image-and-directory is partly open again.

**Test.** `TestEarlierReleaseStartsAnImageDuringEachStepOfAnUpdate`.
