# A leader without the bases stalled its site

**Found by** a run with 2,400 robots.

**Symptom.** The leader lacked the image that the plan used as its base. The uplink was idle, and no status showed a reason, until the leader had copied the changed files' bases: up to 40 s in that run, and without a bound on a slow link.

**Cause.** Bundles were requested only after that copy, so that none could lose its base.

**Fix.** The leader [requests one window during the copy](../base-distribution.md#downloading-during-the-copy), which holds a typical build. If a larger update waits for 10 s, the status says why. After a minute the leader yields.

**Cost.** If every robot with the bases fails during the copy, up to 960 KiB have crossed in vain. A yield counts among the two that a site allows its slow leaders in an hour.

**Test.** `TestSimulatedLeaderDownloadsOneWindowWhileItCopiesBases`, `TestSimulatedLeaderThatCopiesBasesSlowlyYields`, `TestSimulatedFaultsDuringCopiesOfBasesCostOneWindowEach`.
