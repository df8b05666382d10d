# The second adopted image got no deltas

**Found by** an independent tester (a model), part: clients.

**How it showed.** A robot adopted two images. The update of the first cost 8 KB, and that of the second the whole changed file of 10 MB. A release of
several adopted images got deltas for only one.

**Cause.** Any known base, even an unrelated one, suppressed the description of adopted images. A request could also describe only one base, and name
no other.

**Fix.** Only a ready image of the same repository suppresses it. A request describes up to 12 bases, within 2% of the changed bytes, and names the
known ones too. The registry checks access to the known ones as usual, and the described ones share one limit on entries. If it refuses the request,
as release 2 does, the robot describes only the nearest.

The outline still comes from the largest adopted image, because nothing is known of the target at that time. A wrong choice costs about 38 bytes for
each file of the manifest.

**Cost.** One optional field in the plan request. A repository's first pull at a site with unknown images may take another round trip and up to 2%
more bytes.

**Tests.** `TestEveryAdoptedImageSuppliesDeltaBases`.
