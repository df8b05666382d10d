# A robot with its earlier disk was never counted

**Found by** an independent tester (a model), whose part was checking recorded histories.

**Symptom.** After a start with a spare disk, a follower with its first disk installed every release, but stayed offline in fleet status.

**Cause.** Its key had been replaced, and a follower makes no request that the registry could refuse.

**Fix.** See [new-robot-evicts-running-robot](new-robot-evicts-running-robot.md). The first renewal of a process takes the name back from a holder with the same store location. A later one gets a suffix, because that holder runs at the same time; two robots would otherwise alternate.

**Cost.** As there.

**Test.** `TestFollowerWithItsEarlierDiskTakesItsEntryBack`.
