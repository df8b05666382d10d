# An urgent rollback exempted a later one from the window

**Found by.** An independent model's test.

**How it showed.** After `rollout rollback --ignore-window` of another site's candidate, an ordinary `tag set` restarted robots with a waiting update at once.

**Cause.** The record had only the sequence of the last urgent rollback, which exempted every withdrawn image that was older.

**Fix.** It also lists the versions that such rollbacks have left, until the tag names them again. The first version ended that at a rollout to any site, and missed the earlier candidates of a paused rollout, as an independent model's test showed. A rollback of the tag's own version includes those that were withdrawn before, for which robots may still wait.
Remembering the withdrawals on the robot was rejected, because it may be off during both changes.

**Cost.** Up to four version prefixes in each later record. A robot on a fifth, older version waits for its window. A node or agent of release 4 ignores the list.

**Test.** `TestUrgentRollbackAtAnotherSiteExemptsNoLaterRollback`, `TestUrgentRollbackOutlastsAPauseAndARolloutToAnotherSite`.
