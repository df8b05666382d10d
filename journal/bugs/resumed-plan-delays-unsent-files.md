# A resumed download leaves its unsent files until a holder returns

**Found by** the site simulation, with seed 99041352.

**Symptom.** The uplink was idle for over 20 s while an update waited for an absent holder, although 148 of its segments had never been sent.

**Cause.** Full disks had suspended the update's plan, and another update had started with a shared file. On resuming, `finishComparison` limits such a plan to its started files, and leaves the rest to a new plan. If only an absent robot has some of the started files, the limited plan cannot finish. If the node names no started files, as in release 2 and in the simulation, the new plan is requested at once, but is provisional and gets no credits. Either way the unsent files wait until the holder returns or its timeout ends.

**Open.** A simulated node that names the started files passes this seed, but only moves the wait from 45 s to 53 s. Continuing the whole plan would send the shared file twice. A fix must continue only the bundles without shared files while segments are withheld, and the comparison does not name those. That was not tried.

**Test.** `TestKnownIssueResumedPlanWithSharedFilesDelaysItsUnsentFiles`.
