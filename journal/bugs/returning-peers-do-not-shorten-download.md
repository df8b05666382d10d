# Returning peers did not shorten a download

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** 19.2 MB crossed after peers with all those files had connected.

**Cause.** A plan was never reconsidered after its first credit.

**Fix.** A new image at the site starts a review: see [archive-load-restarts-download](archive-load-restarts-download.md).

**Cost.** None beyond that fix.

**Test.** `TestSimulatedReleaseSequencesCostOnlyTheirMissingBytes`.
