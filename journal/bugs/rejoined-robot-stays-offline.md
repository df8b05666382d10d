# Robots stayed offline after a LAN outage

**Found by** an independent tester (a model), whose part was earlier testers' leads.

**Symptom.** After two parts of a site had joined again, fleet status showed all their robots as offline.

**Cause.** The second leader had moved the records to its lease and then yielded. The first reports only changes, and saw none.

**Fix.** Each robot publishes a number that changes when it starts, renews its identity or ends a session, and once more 30 s later for a node that writes late. The leader then reports every robot again or, [after a start or renewal](peer-restart-relists-removed-robot.md), only that one.

**Cost.** One report of the site, without keys, for each of those events.

**Test.** `TestLeaderReportsEveryRobotAfterAnotherSessionOfTheSite`.
