# The successor of a first image that never worked waited for the window

**Found by.** An independent model's test.

**How it showed.** The application stayed down until the next window if the first image failed its check, or its files did not fit.

**Cause.** Only a rejected image exempted its successor, and an image without a fallback is not rejected.

**Fix.** Leaving an image that has failed and never passed needs only a slot. Leaving a first image whose files were never published needs nothing.

**Cost.** If a wrong health check fails for every image, updates ignore the window and the activation check until one passes.

**Test.** `TestFixOfAFailedFirstImageNeedsOnlyASlot`, `TestSuccessorOfAFirstImageWithoutItsFilesNeedsNoConditions`.
