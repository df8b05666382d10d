# Another download kept a fast first pull on the modelled encoding

**Found by** a review of the known issues.

**Symptom.** Beside another download, 1.2 GB took about 3 minutes on a fast network.

**Cause.** Any claim of another plan ruled out the quick variant.

**Fix.** Only claims that yield inputs do. A plan with inputs, or one that began with a search of the site, still has no variant, because a review computes another parent.

**Cost.** None.

**Test.** `TestEncodingFollowsTheUplinkSpeedAndKeepsBegunBundles`.
