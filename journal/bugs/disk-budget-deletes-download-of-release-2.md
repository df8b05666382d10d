# A disk budget deleted an interrupted pull of release 2

**Found by** a developer (a model), while applying the budget to [replicas](replicas-ignore-disk-budget.md).

**Symptom.** After its upgrade, a robot with `--disk-budget` deleted its interrupted pull when a peer abandoned that build.

**Cause.** A plan without a record of a request counted as a replica. Release 2 writes no such records, and a power loss can remove one.

**Fix.** A robot marks each manifest before it stores a plan for it. At its start, it records an interrupted pull for each plan without any record,
unless a followed tag is about to resume that plan. One marker for the whole directory would be stale after a return to release 2.

**Cost.** One empty file for each manifest. The budget does not apply to the replicas and cancelled downloads that release 2 has left, because nothing distinguishes them from pulls.

**Test.** `TestDiskBudgetKeepsAnInterruptedPullOfRelease2`. `TestDiskBudgetDeletesAnUpdateOfRelease2ThatIsAbandonedAfterTheUpgrade` covers the resumed plan.
