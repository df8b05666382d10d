# A key rotation failed a running pull

**Found by** an independent tester (a model), whose part was the operator's tools.

**Symptom.** A pull with a pull token ended with a signature error.

**Cause.** Outside of a site, the keys were read once, but nodes sign each descriptor with their current key.

**Fix.** After a signature error, the pull reads the keys again and repeats that request once.

**Cost.** None.

**Test.** `TestPullOutsideOfASiteOutlastsAKeyRotation`.
