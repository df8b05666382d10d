# A pin without a source upgraded a site that was behind

Found by an independent tester (a model).

**How it showed.** `rollout pin TAG --site S` pinned the tag's version, which the site then installed.

**Cause.** The site's "current" version was the one that it is to get.

**Fix.** The pin is refused if the site's robots have reported only other versions, and the error names both. Pinning the reported
version instead would downgrade a site whose report lags.

**Cost.** Such a pin waits up to 5 s for the site's report. An immediate refusal also hit sites that had just updated.

**Test.** `TestPinWithoutSourceRefusesASiteThatIsBehind`.
