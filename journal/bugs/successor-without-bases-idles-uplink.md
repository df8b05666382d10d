# A successor without the bases idled the uplink

**Found by** an independent model's test.

**Symptom.** After a leader's power loss, the uplink was idle for 36 s although a follower had the bases and an uplink. The simulator had been changed not to count that time.

**Cause.** The election asked only whether a robot had any image.

**Fix.** The leader publishes the bases of its downloads. A robot that lacks one adds 1 to its published failure count, and a failure adds 2, so releases 3 and 4 compute the same order.
The bases do not outrank failures: a robot that has failed may have no uplink, and each such robot would add 6 s to a takeover.

**Cost.** 32 bytes of the leader's LAN state for each base. The copy remains if no plan was published, if no holder has an equal uplink and failure count, and for an old successor, which adds no penalty.

**Test.** `TestSimulatedElectionPrefersARobotWithTheBases`, and `TestKnownIssueSuccessorWithoutBasesIdlesTheUplink` for the remainder.
The schedules with copies of up to 5 s count all idle time again. Seed 816, which is outside the default 300, fails with 10.25 s because its leader stops before it has a plan.
Those with copies of up to 2 minutes count the copies that the election could have avoided.
