# A damaged blob stopped collections and named no version

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** A restore kept an untagged image without its layer. Every collection then failed.

**Cause.** Nothing mapped a lost object to the versions of its OCI record, and the mark failed at any absent root.

**Fix.** Backups, restores and `fsck` name those versions, so a restore omits the untagged ones. The mark skips an object that no pack
lists, if every pack's table is known. A `wisp push` version is not omitted for its generated image: a collection generates that again.

**Cost.** Each collection checks that the objects of generated images are present.

**Test.** `TestRestoreOmitsUntaggedImageWithLostLayer`, `TestCollectionGeneratesLostLayerAgain`.
