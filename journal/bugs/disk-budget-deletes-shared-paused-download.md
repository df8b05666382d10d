# A disk budget deleted a paused download that another tag had abandoned

**Found by** an independent tester (a model).

**Symptom.** A robot with `--disk-budget` downloaded one build for two tags. One tag's rollout was paused, and the other tag got its next build. After the resume, 14.7 of 24 MB crossed twice.

**Cause.** A manifest had one cancellation record, so the second tag's replaced the first's, or that of an interrupted pull.

**Fix.** Each reference has its own record. A download is abandoned once all of its records are.

**Cost.** One small file for each reference. A download that is paused for a tag which the robot no longer follows stays outside the budget.

**Test.** `TestDiskBudgetKeepsAPausedDownloadUntilEveryTagAbandonsIt`.
