# Retention hid a manifest that awaited its index

**Found by** an independent tester (a model) of clients.

**Symptom.** With `--keep-last 1`, the older of two manifests that were pushed by digest was 404 after a collection.

**Cause.** A pin kept the manifest's record, but its version only if it was a referrer, and a repository has a manifest through its version.

**Fix.** Retention keeps the versions of all pinned manifests.

**Cost.** Such a version, or one that a push token has requested with `HEAD` by digest, stays up to 24 hours longer.

**Test.** `TestManifestsStayUntilTheirIndexArrives`.
