# A limited token could not create a large release

**Found by** an independent tester (a model) of clients.

**Symptom.** With over a million files in the members, a new token got "missing from the registry" for a page of an earlier release.

**Cause.** The build skipped a page that its visibility search had found. The commit's search used up its limit on the members, and did not find it.

**Fix.** A limited token's build writes every page that this token has not written, so no search decides. The members no longer count toward the limit.

**Cost.** The first release of each token stores its pages once more.

**Test.** `TestReleaseOfLimitedTokenNeedsNoPageOfAnEarlierRelease` makes the two searches disagree by a deletion, which takes no million files.
