# A build that could not fit still deleted a cancelled download

**Found by** an occasional failure of `TestCancelledDownloadOutlivesABuildThatCannotFit`.

**Symptom.** A robot with 48 MiB deleted 7 MB of a cancelled download for a build that needed 109 MiB.

**Cause.** A cancelled download is deleted only if that ends a shortage. The installation reported its whole need, but the leader's actions reported only the segments whose descriptors had arrived.

**Fix.** If the robot requests that build, the eviction after a failed action also counts the build's files.

**Cost.** A leader that cannot install a build yields to a robot that can, instead of deleting its cancelled downloads to relay it.

**The remainder** was that the files fit and the segments of later bundles do not, whose sizes were unknown. A leader now requests all descriptors of the build before it deletes
a cancelled download. A follower decides from the descriptors that it has.

**Test.** `TestLeaderKeepsItsCancelledDownloadIfABuildFitsOnlyOnAPeer`, which failed 10 of 10 runs without the fix. The first test failed only 1 of 15, because the failed installation usually ends the download before the descriptors arrive. A peer's request prevents that.
