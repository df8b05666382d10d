# Tag histories could fill the metadata quota for good

**Found by.** An independent model's test of a build with a quota of 3 MiB.

**How it showed.** After the deletion of all 2,000 versions and two collections, pushes were still refused.

**Cause.** No command deleted the events of a tag or the descriptions of its moves.

**Fix.** A collection at the quota deletes those of deleted versions, except each tag's latest event. The logs remain, because they have the withdrawals.

**Cost.** `wisp tag history` then lacks those events. After a later restore, the withdrawals in a robot's record of a deleted event count for all sites. Logs and deleted tags still grow, by a few hundred bytes each.

**Test.** `TestPruningDeletesOnlyTheEventsOfDeletedVersions`, `TestOnlyACollectionAtTheQuotaPrunesTheHistoryOfDeletedVersions`.
