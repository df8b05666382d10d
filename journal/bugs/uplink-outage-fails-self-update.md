# An outage of the uplink failed a healthy self-update

**Found by.** A model, by reading the code.

**How it showed.** The new agent was rejected, and stayed failed until its tag was set again.

**Cause.** A trial needs a site leader if the previous agent had one. A leader keeps its lease during an outage, but a restarted agent acquires none.

**Fix.** If the new agent has finished its first step and then timed out, the previous one waits for a leader and repeats the trial, for at most three starts. The count is `start_count`, which earlier launchers keep.

**Cost.** A binary that runs but never finds a leader is rejected after three timeouts instead of one.

**Test.** `TestTrialWithoutALeaderIsRepeatedOnceTheSiteHasOne`.
