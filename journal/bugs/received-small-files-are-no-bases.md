# Received small files were no delta bases

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** After a rollback, a rebuild that changed 100 bytes in each file sent all 13.8 MB again.

**Cause.** A cancelled plan was reused only for an equal file, or a similar one of at least 128 KiB.

**Fix.** The complete bundles of the cancelled previous build of a repository and platform are always bases. See [rolled-back-build-is-downloaded](rolled-back-build-is-downloaded.md).

**Cost.** The first update of more than 64 KiB after a cancellation costs that build's manifest diff and three round trips, even if nothing is similar.

**Test.** `TestSimulatedReleaseSequencesCostOnlyTheirMissingBytes`.
