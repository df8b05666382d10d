# A handover elected a robot of release 3

**Found by** an independent test of mixed releases.

**Symptom.** A leader yielded to a robot with an unmetered uplink. One of release 3 won the election, and downloaded a held update of 10 MB over the modem.

**Cause.** Release 3 ignores `HasUnmeteredUplink`, so that robot also ranked itself first.

**Fix.** The robot that is to get the lease also publishes a `RegistryDelay`, which release 3 ranks first. Its interface has passed a test, so the statement is true. An outage of the leader clears it.
That alone failed 1 of 5 runs on a loaded machine, probably because the yield overtook that state. The leader now waits 2 s first.

**Cost.** Those 2 s, at a site with a robot of release 3. A robot of release 3 can still win another election, and then ignores the limit, as documented.

**Test.** `TestUnmeteredRobotReportsRegistryContactForAHandover`, `TestHandoverBesideRelease3WaitsUntilTheSuccessorsStateHasSpread`.
