# A test of resumption counted the bytes of a cancelled build

**Found by** CI, and once before on a loaded machine: `TestPlanWithBasesFromACancelledBuildIsResumedAfterARestartWithCorruptSegments` counted 14,239,267 and 14,215,996 bytes, against a limit of 14,131,200.

**Cause.** The test was wrong. It allowed 1 MiB for a kill, but started counting when the later build's plan was opened. The cancelled build then still had a window of 960 KiB in flight,
and got further credits until the robot had switched. Those bytes cross once, and belong to another build. They left about 370 kB, or 180 ms of the test's uplink, for the switch and the kill together.
In 32 runs on four loaded cores, the totals were 13.35 to 14.04 MB, and differed only in what had crossed before the kill without being a part of the later build: 0.62 to 1.27 MB.
The highest had the slowest switch of the five runs whose logs were read, 80 ms.

**Wrong guess:** that the node's new blocks for downloads had added repeated bytes. The bytes after the restart vary by under 2 kB.

**Fix.** The workload and its timing are unchanged. The test reads from the robot's disk which segments of each file it has stored at the kill, and has two limits instead of one:
the kill wastes at most 1 MiB, counted from the start of the cancelled build, and the restarted agent downloads only what is missing or corrupt.
The second has 0.22 MB to spare in each of 18 runs at a load average above 100. The old limit had 0.09 to 0.81 MB, and 0.27 MB at the median.

An independent model's review found that nothing then limited the cancelled build after the switch. A third limit now allows it one window from there.

**Not changed:** the leader could stop crediting a build as soon as it accepts its successor. That would save the switch's duration, 20 kB on an uplink of 2 Mbit/s, but needs a timeout for robots that do not switch.
