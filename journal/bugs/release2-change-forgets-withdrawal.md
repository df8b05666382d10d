# A tag change by a node of release 2 made robots forget a withdrawal

**Found by** an independent tester (a model), whose part was the cluster, by reading. Tests confirmed it.

**Symptom.** During an upgrade, a rollback was followed by a push through an old node. If that version failed, a robot returned to the withdrawn one.

**Cause.** The next record listed no withdrawals, and a robot kept the earlier ones only if a later withdrawal had displaced them.

**Fix.** It also keeps them if the list is incomplete since its site's latest rollback, or if release 2 has signed the tag's record.

**Cost.** In those cases, a robot that misses the whole second release of such a version does not fall back to it.

**Second fix.** Nodes of release 2 no longer run beside this release, and [the conversion](../tag-log.md) recovers such withdrawals from the tag's history.

**Tests.** `TestWithdrawalIsRememberedAfterARecordThatOmitsIt`, `TestImportRecoversTheWithdrawalsThatRelease2Dropped`.
