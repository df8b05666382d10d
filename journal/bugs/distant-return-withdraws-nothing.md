# A return over more than 100 moves withdraws nothing

**Found by** an independent tester (a model), whose part was the cluster, by reading. A test confirmed it.

**Symptom.** `tag set` to such a version counts as a new release, so robots can finish downloading a later version, or fall back to one.

**Cause.** A tag's metadata lists only its last 100 versions.

**Fix.** [A tag's log](../tag-log.md) ranks every version that it has named.

**Test.** `TestReturnOverAnyNumberOfMovesWithdrawsThemAll`.
