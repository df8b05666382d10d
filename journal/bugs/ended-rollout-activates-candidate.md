# A site activated the candidate of an ended rollout

Found by an independent tester (a model), in the part "rollouts".

**How it showed.** A `tag set` of a fix ended a rollout. A site finished its download of the bad candidate and started it.

**Cause.** A withdrawn candidate counted as a rollback only if the tag did not move.

**Fix.** Whatever takes a candidate or a pinned version from a site is a rollback for that site: see
[offline-robot-misses-retry](offline-robot-misses-retry.md). Other sites keep their downloads.

**Cost.** See there.

**Test.** `TestOnlyAWithdrawalFromItsSiteCancelsAnUpdate`.
