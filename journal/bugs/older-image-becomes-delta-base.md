# An old build became the only base of a delta

**Found by** an independent tester (a model), part: clients.

**How it showed.** Build 3 edited one byte of a 20 MB file of build 2, and reverted a setting to that of build 1. It cost 20 MB.

**Cause.** Held images were ranked by their number of equal entries, and a file got its base from the first. Build 1 won by one small file, and build
2 was not considered, because it had no content or path that build 1 lacked. Robots hold up to 18 images.

**Fix.** The registry orders a site's images by how close their first push is to the target's. For each missing file of 64 KiB or more, the nearest
image with a file of similar size at that path is a base too. If the bases differ at such a path, their chunks decide. Sketches were rejected for
that, because three samples miss an edit in place. The site's own order was rejected, because a plan would then depend on the leader.

**Cost.** Only where the most similar image is not the nearest: the plan has another base, and reads the candidates of its large files.

**Test.** `TestFileUsesItsBestEarlierVersion`, `TestEachBuildIsADeltaAgainstThePreviousOne`.
