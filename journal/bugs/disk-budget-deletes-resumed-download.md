# A disk budget deleted a resumed and interrupted download

**Found by** an independent tester (a model), who read the fix of [cancelled downloads](cancelled-downloads-ignore-limits.md).

**Symptom.** A rolled-back build was pulled under another tag, and that pull was interrupted. With `--disk-budget`, the first tag's next release deleted its bytes.

**Cause.** The record of the cancellation outlasted the new request.

**Fix.** Each installation empties the record of its manifest.

**Cost.** One empty file for each update, without a sync.

**Test.** `TestDiskBudgetKeepsAnInterruptedPullOfARolledBackBuild`.
