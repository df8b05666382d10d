# Replicas of abandoned downloads ignored --disk-budget

**Found by** a developer (a model), while applying the budget to [cancelled downloads](cancelled-downloads-ignore-limits.md).

**Symptom.** A robot that had only copied a peer's download kept it for 30 days.

**Cause.** Only a robot that follows the tag can tell an abandoned download from a paused one.

**Fix.** That robot publishes the abandoned manifests of which a peer stores a plan. It keeps its record for 30 days, because a replica may be switched off. A robot that has itself requested the manifest ignores its peers' statements.

**Cost.** A field of the peer state, and a small file for each cancelled update. A download that release 2 left has no record, so it [counted as a replica](disk-budget-deletes-download-of-release-2.md).

**Test.** `TestDiskBudgetDeletesReplicasOfAbandonedDownloads`.
