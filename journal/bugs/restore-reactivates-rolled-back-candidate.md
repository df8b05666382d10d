# A restore gave a rolled-back candidate to a canary that was off

**Found by** an independent model's test of the fix of restore-reverts-running-canaries.

**How it showed.** A rollout was rolled back after the snapshot. A canary that was off during the restore activated the candidate again, although another had reported the withdrawal.

**Cause.** The pause counted the snapshot's report as "runs the candidate".

**Fix.** Once a robot has returned a lost withdrawal of the candidate, the pause ignores outdated reports.

**Limit.** The pause is final at the confirmation. A rollback that no robot has reported by then has to be repeated, as the manual says.

**Test.** `TestPauseAfterARestoreGivesNoRolledBackCandidateToAnOfflineRobot`.
