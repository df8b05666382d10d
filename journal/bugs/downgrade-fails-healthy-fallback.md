# After a downgrade, a healthy fallback had a failure

**Found by** an independent model's test of the failed fix of old-lock-mixes-image-and-directory.

**How it showed.** A robot had returned from a failed build to a healthy one. Under an agent of release 4, the healthy one reported the other's failure.

**Cause.** The substitute pointer had the rejection as the failure of its image, so that an earlier `wisp status` showed it.
By reading, an earlier `wisp activate` also printed the substitute's digest, and a later refusal of it was dropped.

**Fix.** The state files have the real pointer again.

**Cost.** old-lock-mixes-image-and-directory is partly open again.

**Test.** `TestFallbackIsStoredWithoutAFailureForAnEarlierRelease`.
