# Two overlapping rollbacks lost a write silently

**Found by** an independent tester (a model), whose part was known issues.

**Symptom.** One node was rolled back, and the other holder of a write was rolled back during the recovery. All nodes then answered an older sequence, in one variant although the third had the write.

**Cause.** A fence did not record what its sender held. In the variant, two old disks named a pair, which did not wait for the third report.

**Fix.** A fence carries the highest revision that was on two disks, and each fenced node stores it. No unforced generation starts from a log that cannot reach that revision. The sender's log position
would not do: its uncommitted tail may be on one disk only, whose loss must not block a recovery. A restarted pair waits briefly for the third report.

That fix still lost the write in 2 of 8 runs. It took the revision from the database, which etcd commits up to 100 ms after the acknowledgement, so a node that was killed in
between reported an older one. Each node now also writes its applied revision to a file, without a sync. A power loss can still erase that evidence.

If both holders are rolled back before another node hears of the write, no evidence remains, and no rule can detect it.

**Cost.** One write to the page cache for each revision, for which no request waits.

**Test.** `TestFencedNodesRefuseTheLogAfterASecondRollback`, `TestCrashedMemberReportsARevisionThatItsDatabaseLacks`.
