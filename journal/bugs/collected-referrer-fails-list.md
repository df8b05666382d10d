# One referrer without content failed the whole list

**Found by** an independent tester (a model) of request histories, by reading.

**Symptom.** The referrers API gave status 500 if a referrer was collected during the request, or its manifest was lost.

**Cause.** Only an absent record counted as an absent referrer.

**Fix.** A referrer whose content is gone is omitted, as its GET gives 404. An unreachable one still fails the request.

**Cost.** None.

**Test.** `TestReferrerWithoutContentHidesNoOtherReferrer`.
