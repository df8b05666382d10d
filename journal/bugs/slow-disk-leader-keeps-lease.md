# A leader with a slow disk kept the lease over UDP

**Found by** an independent model's test.

**How it showed.** A site downloaded at the 42 KB/s of its leader's disk, although two peers had healthy ones.

**Cause.** The node counted its wait for the leader's late credits as its own delay, and marked its packets. A leader does not yield while the node limits the rate.

**Fix.** A credit that arrives after all earlier ones were served excuses the time before it.

**Cost.** None.

**Test.** `TestLateCreditsDoNotMarkTheNodeAsLimiting`.

The first version read the position of a credit without a lock, which the race detector found in the tests of the container engines.
