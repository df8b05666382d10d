# One pull deleted other adopted images

**Found by** an independent tester (a model), testing clients.

**Symptom.** A robot adopted two images on one base. After the pull of the first, the second's own files crossed the uplink.

**Cause.** Every adopted image of which a new reference used half counted as replaced, and was deleted whatever the budget.

**Fix.** A new reference releases only its best match. That is deleted at once only if the pulled image has the content or the path of 99% of its bytes; otherwise it becomes an older image.

**Cost.** None.

**Test.** `TestPullReleasesNoOtherAdoptedImageOnItsBase`.
