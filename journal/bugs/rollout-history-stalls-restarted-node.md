# A long rollout history stalled a restarted node

**Found by.** An independent model's test.

**How it showed.** After 1,460 rollouts to 5,000 sites, the first read of the tag on a restarted node took 21 s of CPU time.

**Cause.** Each site had a list of the candidates that it had received, and each change copied the list of every affected site. The replay was quadratic in the rollouts.

**Fix.** `State.ranks` stores each rank once, with a bitmap of its sites, so a change does not visit earlier ranks. For 1,500 random histories, the old and the new code wrote identical logs.
Ranks cannot be dropped, because a return to any earlier version passes them.

**Cost.** No format changes. The replay still visits each affected site of each change, about 2 s here. A stored checkpoint would bound that, but is about as large as the log, whose bitmaps it repeats.
A return over many versions is computed for each site, not once for sites with equal histories.

**Test.** `TestReplayOfReplacedRolloutsIsLinear`, `BenchmarkReplayOfReplacedRollouts`.
