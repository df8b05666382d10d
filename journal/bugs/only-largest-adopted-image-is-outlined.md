# Only the largest adopted image shortened a manifest

**Found by.** It was a documented limit.

**How it showed.** With a larger, unrelated image adopted beside the related one, a first pull cost 38 bytes for each of 3,000 files. It now costs 33 KB in all.

**Cause.** A plan request has one outline, and the leader chose the largest, because it knows nothing else about the target.

**Fix.** It tries up to 8 outlines, largest first, until the recipe is small, and downloads the smallest recipe. Together they stay within half of the first recipe, as the single one did.

**Cost.** A round trip and 3.4 bytes for each file of every outline that is tried. With several candidates, the recipe takes one more round trip. No format changes.

**Test.** `TestSmallerAdoptedImageShortensAManifest`.
