# An unpin to an earlier candidate withdrew the tag's version

**Found by** an independent tester (a model), who tested [the fix for unpins](restarted-rollout-is-misordered.md). It is a regression of that fix.

**Symptom.** After v2 was rolled back and v3 released, a site was pinned at v3, and unpinned into a new rollout of v2. When v2 failed its health check, the robot ran v1 before it returned to v3.

**Cause.** The unpin withdrew every version that it passed, including v3, the tag's current version.

**Fix.** An unpin to a candidate does not withdraw the tag's version.

**Cost.** None.

**Test.** `TestRecordListsTheVersionsWithdrawnFromItsSite`, `TestStateAgreesWithTheModelForRandomHistories`.
