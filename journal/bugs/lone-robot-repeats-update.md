# A robot without peers downloaded an update again

**Found by** an independent tester (a model), whose part was known issues.

**Symptom.** 12 MB crossed for 6 MB, 90 s after a release.

**Cause.** A lone robot that reached the registry was assumed to have its own uplink.

**Fix.** See [split-site-repeats-update](split-site-repeats-update.md).

**Cost.** As there.

**Test.** `TestSmallerSideOfASplitLANWaitsBeyondTheHolderTimeout`.
