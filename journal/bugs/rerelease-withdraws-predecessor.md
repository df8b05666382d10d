# Releasing a rolled-back version again withdrew the good version before it

**Found by** an independent tester (a model), whose part was the cluster. It was a regression of [listing withdrawals](rollback-reactivates-withdrawn-version.md).

**Symptom.** After v1, a failing v2, a rollback and v3, another push of v2 failed again. The robot kept running it although it held v1.

**Cause.** The tag's versions were v1, v2, v1 and v3, and the return to v2 withdrew everything after it, including the second v1.

**Fix.** Only the first occurrence of a version counts.

**Cost.** None.

**Test.** `TestRecordListsTheVersionsWithdrawnFromItsSite`.
