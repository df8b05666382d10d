# A compressed file was coded against an older build

**Found by** an independent model's test.

**How it showed.** After a revert of another file, an edit of a gzip file cost 1.35 MB instead of 1 KB.

**Cause.** Versions were compared by chunks of their compressed bytes, which share nothing, so the most similar image kept its place.

**Fix.** Unless one version has nearly all chunks, the anchors of the plain bytes count too, in the one function that both the choice of images and that of a base use.

**Cost.** Up to 256 MiB of each version are decompressed, once for each node.

**Test.** `TestCompressedFileGetsTheVersionWithMostOfItsPlainBytes`.
