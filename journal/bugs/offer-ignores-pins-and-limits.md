# The standing offer ignored pins, and limited sites had none

**Found by** a review of the known issues.

**Symptom.** Each push sent up to 64 KiB to a site whose robots were all pinned. A limited or held site waited about 4 s for a plan that was not precomputed.

**Cause.** The offer both asked for unrequested plans and told the registry what to precompute. It did not say how many robots follow a tag.

**Fix.** A limited or held site lists its tags as predicted targets. The offer also counts each tag's followers, and the registry sends no plan if the record overrides as many robots.
Letting pinned robots withdraw the target was tried first. A pin to the tag's own version is in no record, so the next push still crossed.

**Cost.** A limited site sends its offer after each update. The count only falls between updates, so that returning robots cause no message; if it is too low, a site with pinned robots needs one more round trip.

**Test.** `TestSiteWhoseRobotsAreAllPinnedReceivesNoSmallUpdate`, `TestPlanOfALimitedSiteWithEarlierImagesIsPrecomputed`, and `offer_test.go`.
