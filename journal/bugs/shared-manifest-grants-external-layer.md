# An equal manifest granted another repository's external layer

**Found by** an independent tester (a model) of known issues.

**Symptom.** A limited token pushed the manifest of `other/app` without its non-distributable layer, and could then download the layer. An index above that manifest imported its files.

**Cause.** A manifest's record has the references of all its pushes, and both authorization and the importer followed them.

**Fix.** Only collections follow those references. Everything else follows the manifest's descriptors (`distribution/tree.go`), and authorizes each external layer separately.
A version proves access to an external layer only if it has the layer's files; otherwise the push writes a grant. Stored records need no change.
A reference to an external layer that had been collected also made every index push of that manifest fail, which this removes.

**Cost.** An index push and a manifest `HEAD` read the child manifests. After `wisp tag set` of an artifact into another repository, that repository's limited tokens do not get its external layers.

**Test.** `TestLimitedTokenCannotTellHiddenContentFromAbsentContent`, `TestUploadedExternalLayerStaysReadable`, `TestCollectedExternalLayerBlocksNoIndex`.
