# A large attribute failed the import into Docker and podman

**Found by** an independent tester (a model), repeating earlier findings.

**Symptom.** An image with an xattr of 65,536 bytes never became ready: `no space left on device`.

**Cause.** ext4 cannot store it, and the engines do not omit it.

**Fix.** The agent tries large attributes on the engine's filesystem, and omits what a mount would omit.

**Cost.** None.

**Test.** `TestImportOmitsAnOversizedXattr`.
