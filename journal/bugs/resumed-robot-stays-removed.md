# A removed robot that resumed stayed unlisted

**Found by** an independent tester (a model), whose part was the registry.

**Symptom.** A follower was paused, removed two seconds later, and resumed. After 70 s it was still not listed, so no rollout counted it and it kept no version from collection.

**Cause.** A leader reports an absence only after 5 minutes, so the end of a shorter one is no change. [The earlier fix](returned-robot-stays-removed.md) covers only a robot that restarts.

**Fix.** The robot's record states whether its removal required its absence. A session probes its leader for such a robot, and for any removed one that is reported, until the leader
names it or reports it offline. That replaces the limit of three probes. A repeated report by the leader was the other option, but agents of release 3 would not send it, and it could precede the removal's commit.

**Wrong guess.** That this was the only cause. With real agents the probes still omitted the robot, because it [stayed suspect](recovered-peer-stays-suspect.md).

**Limit.** A leader of release 3 keeps that second defect until any of its peers changes.

**Cost.** About 15 probes if a robot is removed within 5 minutes after it has stopped, and one more watcher for each session.

**Test.** `TestRobotThatReturnsWithoutAReportIsListedUnlessItsRemovalWasForced`, `TestReturnedRobotThatMissesQueriesIsListed` and `TestRemovedFollowerThatResumesIsListedAgain`.
