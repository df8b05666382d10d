# A returned robot started a withdrawn canary

**Found by** an independent tester (a model), part: rollouts.

**How it showed.** A robot moved to another site, followed releases there, and moved back. It activated the version that it had when it left.

**Cause.** `agent/pending/` keeps the last release of each site. A move cleared the ready image's sequence, so that release looked like an interrupted update.

**Fix.** A move [keeps the sequence](moved-robot-accepts-stale-record.md) where it can. A pending release is resumed only if it is known to be later than the ready
image, and the robot has a record of this site that is at least as late. That also covers the files that earlier releases left behind. `wisp remove` and `wisp wipe`
delete pending releases, because they delete the image to compare with.

**Cost.** If a robot leaves an override by a move, and restarts during its first update, it continues with the tag's latest version.

**Test.** `TestReturnedRobotDoesNotResumeAnEarlierRelease`.
