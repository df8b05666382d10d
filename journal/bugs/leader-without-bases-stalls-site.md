# A leader without the bases stalled its site

**Found by** a run with 2,400 robots.

**Symptom.** The leader lacked the image that the plan used as its base. The uplink was idle, and no status showed a reason, until the leader had copied the changed files' bases: up to 40 s in that run, and without a bound on a slow link.

**Cause.** Bundles were requested only after that copy, so that none could lose its base.

**Fix.** The leader [requests one window during the copy](../base-distribution.md#downloading-during-the-copy), which holds a typical build. If a larger update waits for 10 s, the status says why. The wait itself remains a known issue, because [a yield did harm](base-copy-moves-update-to-modem.md).

**Cost.** If every robot with the bases fails during the copy, up to 960 KiB have crossed in vain.

**Test.** `TestSimulatedLeaderDownloadsOneWindowWhileItCopiesBases`, `TestSimulatedFaultsDuringCopiesOfBasesCostOneWindowEach`.
