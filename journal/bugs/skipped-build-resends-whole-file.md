# A skipped build made a 20 MB file cross twice

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** With two pushes during one download and no fault, 43.4 MB crossed for 23.4 MB.

**Cause.** A plan that only estimated a skipped build's cost was kept, because it shared bundles with the running one. The next build then waited for that plan's whole copy of a file instead of using its own delta.

**Fix.** A plan that got no credit is deleted, and a stopped plan supplies only started files: see [rolled-back-build-is-downloaded](rolled-back-build-is-downloaded.md).

**Cost.** None beyond that fix.

**Test.** `TestSimulatedReleaseSequencesCostOnlyTheirMissingBytes`.
