# An upgrade erased the states of offline robots

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** A leader reported to an upgraded node and then to one of release 1. Offline robots lost their images, and retention
deleted a version that one of them ran.

**Cause.** In the stored record, equal robots refer to a template. Release 1 drops that field when it rewrites the record.

**Fix.** Records are stored in full until no node runs release 1. A state that is already erased has no other copy, and returns with the
robot's next report. Of the other fields that release 1 drops, [creations](upgrade-retention-deletes-newest.md) and
[pins](upgrade-collects-pinned-blobs.md) needed fixes. Without `MaxFailureCount` a rollout pauses earlier, and without `IsProtected` it is
like any rollout that a node of release 1 changed last. Release 1 rewrites a robot only when it enrolls, which ends a removal anyway, and a
token only to revoke it.

**Cost.** Larger site records during an upgrade from release 1, and one read for each batch of reports.

**Test.** `TestSiteIsStoredInFullWhileANodeRunsRelease1`.
