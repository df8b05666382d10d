# An outdated archive took the space of a newer download

**Found by** an independent tester (a model) of the site fixes.

**Symptom.** After the load of an older version's archive, a nearly finished update stalled for lack of disk space.

**Cause.** The [fix for archives](running-download-blocks-its-archive.md) suspended every installation of the archive's reference.

**Fix.** An installation of another manifest is suspended only if the archive moves its tag forward at that site.

**Cost.** None.

**Test.** `TestOutdatedArchiveTakesNoSpaceFromARunningDownload`.
