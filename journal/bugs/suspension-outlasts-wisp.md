# A suspended restart policy outlasted Wisp

**Found by.** An independent model's test of the [restart policies and the check before a start](../restart-policies.md).

**How it showed.** A policy that was suspended when `docker_address` or the package was removed, or at a return to release 4, stayed `no` for good.

**Cause.** Only a passed verification ended a suspension.

**Fix.** `wisp restart-policies restore` restores the policies through Docker's API, or in its files while it is stopped. The package's prerm runs it, and the drop-in does the same for a disabled engine.

**Cost.** Those containers start unverified from then on, as with release 4.

**Test.** `TestSuspensionEndsOnceDockerGetsNoImports`.
