# Upgrading a pinned site with another pin withdrew the version that it ran

**Found by** an independent tester (a model), whose part was the cluster. It was a regression of [listing withdrawals](rollback-reactivates-withdrawn-version.md).

**Symptom.** A site was pinned at a hotfix, or for over 100 builds, and then pinned at a newer build. That failed its health check, and the robots kept running it.

**Cause.** A pinned version that was not among the tag's last 100 counted as newer than all of them.

**Fix.** A pin counts as newer only than the versions that the tag had named before it. [A later fix](pin-return-withdraws-nothing.md) has the rule and its cost.

**Test.** `TestRecordListsTheVersionsWithdrawnFromItsSite`, `TestPinOfANewerVersionDoesNotWithdrawAnOldPin`.
