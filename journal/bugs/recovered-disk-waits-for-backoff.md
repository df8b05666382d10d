# A recovered disk waited for a backoff

**Found by** an independent tester (a model) of the site fixes.

**Symptom.** After repeated failures of its disk had ended, a robot missed the 2 minutes for convergence.

**Cause.** The [pause after a failed sync](failing-sync-repeats-window-forever.md) doubled up to 8 minutes.

**Fix.** The pause is at most 90 s (2fb191a).

**Cost.** A disk that keeps failing repeats a window every 90 s instead of every 8 minutes.

**Test.** `TestFailedSyncStopsDownloadsAlthoughTheProbeSucceeds`.
