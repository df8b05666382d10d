# Returning a pinned site to an earlier pin withdrew too little

**Found by** an independent tester (a model), who tested the fixes to withdrawals. It covers two finds: pin-return-withdraws-nothing and two-builds-forget-replaced-hotfix.

**Symptom.** A pilot site was pinned at v2 and then at a bad build, and returned to v2. Or it returned from two hotfixes, with two builds between them. After one failed
health check, its robots started the bad build or the first hotfix again.

**Cause.** Versions that the tag had not named were ordered by separate cases, and two fixes to those ([first](pin-upgrade-withdraws-working-version.md),
[second](old-pin-is-misordered.md)) each broke another.

**Fix.** One rule replaces the cases. A site's versions are ordered by when the tag first named them or the site first got them, and a move to an earlier one withdraws those that it
passes. Each site's pins and replaced candidates are stored with the tag's newest version at that time. One order for all sites was rejected: the promotion of a long
pilot would have withdrawn every build since its start.

**Cost.** 26 bytes for each such override. Sites share 4,000 of them, and each keeps at least one. A version whose rank was dropped, also by a node of release 2, is withdrawn only by a rollback or with its rollout.

**Test.** `TestStateAgreesWithTheModelForRandomHistories` compares 1,000 histories with a model that keeps the whole log. `TestOldHotfixPrecedesLaterVersions`, `TestRecordListsTheVersionsWithdrawnFromItsSite`.
