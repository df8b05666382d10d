# A report from before a pin counted after the unpin

Found by an independent tester (a model), in the part "rollouts".

**How it showed.** A site was pinned to an older version, lost its uplink and was unpinned. `rollout wait --active` succeeded at
once. Deleting a tag and setting it again had the same effect.

**Cause.** A report only had to follow the latest change of the tag's newest version, which a pin leaves alone and a deletion
forgot.

**Fix.** It must also follow the latest change of its site's version: see
[offline-robot-misses-retry](offline-robot-misses-retry.md). Setting a deleted tag is a release.

**Cost.** See there.

**Test.** `TestReportCountsOnlyIfItsSiteHasKeptTheVersion`.
