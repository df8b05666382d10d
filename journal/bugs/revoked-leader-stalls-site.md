# A revoked leader blocked its successor

**Found by** an independent tester (a model), part: operator.

**How it showed.** After the revocation of its leader, a robot that had been through a long uplink outage had no leader for minutes.

**Cause.** Robots ranked by their total number of failures. The revoked one stayed first until it had failed as often, and each of its failures
restarted the election.

**Fix.** A failure raises the robot's count above that of every peer, so robots rank by their latest failure. This covers any robot that cannot lead,
and release 2 reads the count in the same way.

**Cost.** None.

**Tests.** `TestFailedRobotRanksAfterAPeerWithManyEarlierFailures`.
