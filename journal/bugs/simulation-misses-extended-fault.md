# The site simulation does not count an extended fault

**Found by** the site simulation, with seed 99096149.

**Symptom.** 28 segments crossed the uplink twice "after 0 interruptions".

**Cause.** The error is in the simulation's count. The leader got a firewall from 3.5 s to 8.4 s, before any download. A slow radio at 7 s overwrote the robot's one `faultEndTime`, so the firewall stayed until 59.8 s, but `countInterruption` kept the first end time. The leader downloaded 28 segments behind the firewall and lost the lease, and its successor repeated them. That is 896 KiB, within the 1 MiB that a fault may cost.

**Open.** The seed passes if `countInterruption` follows the extended fault. That gives an allowance which the checker now withholds, so it needs an independent review first.

**Test.** `TestKnownIssueSimulationDoesNotCountAnExtendedFault`.
