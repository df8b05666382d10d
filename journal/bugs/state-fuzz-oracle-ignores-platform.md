# The oracle of FuzzDecodeState ignored platforms

**Found by** fuzzing, within 10 minutes.

**Symptom.** For a state whose active image had the new image's version but another manifest, the test expected the new image to become active at once.

**Cause.** The oracle, not the product. Since 842a38c, another platform of a version needs an activation, with its hook and health check, as docs/activation.md says and
`TestChangeOfPlatformIsAnActivation` requires. The oracle still compared only versions.

**Fix.** It compares the version and the manifest, and still expects exactly one image. It does not call `hasContentOf`, whose defects it would then share.

**Cost.** None.

**Test.** The seed corpus has a state that differs only in the manifest, which fails the old oracle, and one that differs only in the version.
