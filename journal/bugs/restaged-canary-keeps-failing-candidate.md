# A canary kept a failing candidate that it had got before its stages

**Found by.** An independent model's test.

**How it showed.** The candidate of a manual rollout was started again with stages, failed its soak, and stayed active.

**Cause.** Without a soak, it had become its own fallback.

**Fix.** A record that names the active image as soaking makes the latest other usable image that has passed the fallback again. Confirming only versions of the tag was rejected: a pinned robot would return to a version that it has not run for months.

An independent model's test found that this also reverted a site that was pinned to the candidate. A record now names a soak only if the rollout selects its site or one of its robots, and marks the robots there that are pinned to the candidate.

**Cost.** Those robots' keys in the site's record. If that image has been collected, the failure is only reported.

**Test.** `TestCandidateOfAnEarlierManualRolloutIsRejectedDuringItsSoak`, `TestStagesStartNoSoakOfAPinnedVersion`.
