# The audit log omitted collected versions

Found by an independent tester (a model), in the part "history".

**How it showed.** `wisp gc` deleted 20 versions, and `wisp audit` named 8.

**Cause.** An entry kept 8 changes of its transaction. A long list of sites also displaced a rollout change's sequence and digest,
and no entry named a pinned version.

**Fix.** An entry keeps every change, and names pinned versions. Sites have their own limit of 50; `tag history --json` has all.

**Cost.** To bound the log, an entry counts once for every 8 changes.

**Test.** `TestAuditNamesEveryChangeOfLargeTransactions`.
