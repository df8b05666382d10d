# `--percent` counted sites that do not follow the tag

Found by an independent tester (a model), in the part "rollouts".

**How it showed.** `rollout start --site lab --percent 50` selected neither of two following sites, although "lab" did not follow
the tag.

**Cause.** All named sites were subtracted from the share, pinned ones too.

**Fix.** Only following sites that get the candidate count.

**Cost.** None.

**Test.** `TestPercentCountsOnlyFollowingSitesThatGetTheCandidate`.
