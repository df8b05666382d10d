# A returned follower stayed removed

**Found by** an independent tester (a model), whose part was earlier testers' leads.

**Symptom.** A removed follower that returned unchanged within 5 minutes was not listed.

**Cause.** Readmission needs a report, and the leader saw no change.

**Fix.** See [rejoined-robot-stays-offline](rejoined-robot-stays-offline.md).

**Cost.** As there.

**Test.** `TestRemovedFollowerIsListedAgainWithoutASiteToken`.
