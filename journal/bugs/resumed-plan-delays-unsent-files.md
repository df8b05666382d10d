# A resumed download left its unsent files until a holder returned

**Found by** the site simulation, with seed 99041352.

**Symptom.** The uplink was idle for over 20 s while an update waited for an absent holder, although 148 of its segments had never been sent.

**Cause.** Full disks had suspended the update's plan, and another update had started with a shared file. On resuming, a comparison or review limits such a plan to its started files, and leaves the rest to a new plan. If only an absent robot has some of the started files, the limited plan cannot finish, and a new plan is provisional and gets no credits.

**Fix.** While segments are withheld, the limited plan continues with one unshared file after another. The comparison names those if the request states that every part is started, so the protocol is unchanged. Each image or plan that appears meanwhile removes its files. A node of release 2 names them only in a review, so there the plan resumes once the other update has finished. Continuing the whole plan would send the shared file twice.

**Cost.** One more comparison for each other plan, only while a holder is absent.

**Test.** `TestSimulatedLimitedPlanDownloadsItsUnsharedFilesWithoutItsHolder`, and the seed in `TestSimulatedSchedulesThatHaveFailed`, with an unchanged simulator.

**A second fix.** An unsent file still waited if another stopped plan listed it. A comparison now states the requested and scheduled segments of each stopped plan, in a new
optional field, and only their files count as shared. The leader compares again when those segments grow, or when a running plan stops.
`TestSimulatedUnsentFileOfTwoPlansCrossesOnceWithoutTheirHolder` shows it.

**The remainder.** An unsent file waited if its bundle had a file that the site got elsewhere. A new plan now takes the withheld segments as [inputs](../plan-inputs.md), and downloads all else at once
(`TestSimulatedUnsentFileInASharedBundleDoesNotWaitForAHolder`).
