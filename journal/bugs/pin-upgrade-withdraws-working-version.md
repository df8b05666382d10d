# Upgrading a pinned site with another pin withdrew the version that it ran

**Found by** an independent tester (a model), whose part was the cluster. It was a regression of [listing withdrawals](rollback-reactivates-withdrawn-version.md).

**Symptom.** A site was pinned at a hotfix, or for over 100 builds, and then pinned at a newer build. That failed its health check, and the robots kept running it.

**Cause.** A pinned version that was not among the tag's last 100 counted as newer than all of them.

**Fix.** The tag's metadata has the version that the tag named when a site got its override. A pin counts as newer only than that version and earlier ones.

**Cost.** 14 bytes for each group of sites with an override. After a change by a node of release 2, replacing such a pin with another withdraws nothing.

**Test.** `TestRecordListsTheVersionsWithdrawnFromItsSite`, `TestPinOfANewerVersionDoesNotWithdrawAPinFromBeforeTheEarlierVersions`.
