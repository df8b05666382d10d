# The site simulation does not count an extended fault

**Found by** the site simulation, with seed 99096149.

**Symptom.** 28 segments crossed the uplink twice "after 0 interruptions".

**Cause.** The error is in the simulation's count. The leader got a firewall from 3.5 s to 8.4 s, before any download. A slow radio at 7 s overwrote the robot's one `faultEndTime`, so the firewall stayed until 59.8 s, but `countInterruption` kept the first end time. The leader downloaded 28 segments behind the firewall and lost the lease, and its successor repeated them. That is 896 KiB, within the 1 MiB that a fault may cost.

**Fix.** `countInterruption` follows a fault for as long as a slow radio keeps it in force. Each fault still gets at most one allowance, and a slow radio none. An independent reviewer (a model) found that the first version also extended dropped connections, which have no duration, so those are excluded. The engine is unchanged, and there is no cost.

**Test.** Seed 99096149 in `TestSimulatedSchedulesThatHaveFailed`, and `TestSimulationDoesNotCountAConnectionDroppedBeforeADownload`.
