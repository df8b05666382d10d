# A revoked leader blocked its successor

**Found by** an independent tester (a model), part: operator.

**How it showed.** After the revocation of its leader, a robot that had been through a long uplink outage had no leader for minutes.

**Cause.** Robots ranked by their total number of failures. The revoked one stayed first until it had failed as often, and each of its failures
restarted the election.

**Fix.** A failure raises the robot's count above that of every peer, so robots rank by their latest failure. This covers any robot that cannot lead,
and release 2 reads the count in the same way.

**Cost.** None.

**Tests.** `TestFailedRobotRanksAfterAPeerWithManyEarlierFailures`.

**Verified on real processes.** The first scenario assumed that the later robot wins the election after the outage. With the fix, either can, so its set-up sometimes failed.
An adapted one gives each robot its own relay, and restores the earlier robot's once the other leads; the outage of 120 s and the limit of 60 s are unchanged.
The next release arrived within 2 s in 6 of 6 runs. It did not arrive in 3 of 3 runs of release 2, nor in 3 of 3 with only this fix reverted, which passes without the outage.
