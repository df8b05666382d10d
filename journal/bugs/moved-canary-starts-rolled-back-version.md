# A moved canary returned to a rolled-back version

**Found by.** An independent model's test.

**How it showed.** A canary missed a rollback, moved to another site, and used the candidate as its fallback there.

**Cause.** A rollback withdraws a candidate only from the selected sites. The new site's record named no soak, so the store confirmed the candidate.

**Fix.** The stored record lists the held versions that only a rollout or pin has named. When the site or the key changes, they and the former site's withdrawals become former versions: one may stay active,
but is never confirmed or activated until a record names it. That needs nothing from the registry, and also covers pins.

**Cost.** A moved robot that holds only such versions has no fallback. The first version also counted [another robot's pin](other-robots-pin-removes-fallback.md).

**Test.** `TestRobotDoesNotReturnToAVersionOfItsFormerSiteOrKey`, `TestMovedRobotReturnsToAVersionThatTheTagHasNamed`.
