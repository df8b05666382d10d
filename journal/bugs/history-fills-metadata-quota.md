# Tag histories could fill the metadata quota for good

**Found by.** An independent model's test of a build with a quota of 3 MiB.

**How it showed.** After the deletion of all 2,000 versions and two collections, pushes were still refused.

**Cause.** No command deleted the events of a tag or the descriptions of its moves.

**Fix.** A collection at the quota deletes those of deleted versions, except each tag's latest event. The logs remain, because they have the withdrawals.

**Cost.** `wisp tag history` then lacks those events. After a later restore, the withdrawals in a robot's record of a deleted event count for all sites. Logs and deleted tags still grow, by a few hundred bytes each.

**Test.** `TestPruningDeletesOnlyTheEventsOfDeletedVersions`, `TestOnlyACollectionAtTheQuotaPrunesTheHistoryOfDeletedVersions`.

## Independent review

No withdrawal or rollback target is read from a pruned history: both come from the tag's record and log. Only the conversion of tags without a log, which the pruning skips, and a command that talks to a node of release 3 replay it.
Nothing is deleted below the quota, or by a dry run.

Three nodes with a quota of 512 KiB refused the 210th push, and accepted one again after the deletion of the versions and two collections. The first pruned no event, because the expiry of plans had already freed enough for that moment.
The second time that quota was reached, pushes stayed refused. In a smaller run, what remained was the audit log, events and request records, which keep their latest 10,000 entries, the retired replicas, and 140 bytes of log for each move.
So a test needs a quota above those limits to show a lasting recovery, and none has reached 4 GiB.
