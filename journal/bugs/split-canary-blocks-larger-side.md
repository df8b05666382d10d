# A cut-off canary robot stalled the other tags

**Found by** an independent tester (a model), whose part was the fixes of the site engine.

**Symptom.** While the only follower of another tag reached the registry but no peer, the site got no update of that repository.

**Cause.** The fix of [split-site-repeats-update](split-site-repeats-update.md) restarted the holder timeout for every record, also for one that was awaited only because of its repository.

**Fix.** It restarts only for a manifest that the group has requested, or needs as a base or a prerequisite.

**Cost.** Files that only such another image has cross again after one timeout.

**Test.** `TestSplitPostponesAnotherImageOfTheSeriesForOneHolderTimeout`.
