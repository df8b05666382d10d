# Two tests of force-quorum timed out on a loaded machine

**Found by** a run of the race tests.

**How it showed.** After an override, the node logged that its disk or replication hangs, and was not ready within the test's minute. Then etcd panicked with "failed to purge snap db file".

**Cause.** Probably a slow shared disk; the log was not kept. A forced start takes about 70 times the duration of one sync. With 1.2 s added to each sync, the test fails with the same log line, and with 0.4 s it passes.
No hang showed in 1,536 overrides and 86 runs of both tests on saturated CPUs. The panic is explained by the test cluster, which removed its directories without waiting for a node that was still starting.

**Fix.** The test cluster waits for such nodes, so one timeout no longer ends the other tests. The node and the tests' limits are unchanged.

A later run with 0.4 s added to each sync showed that an ordinary start of one node also takes 70 syncs, so an override adds none. These tests fail first because they allow a start one minute, and the others two.

That run also found a bug: `force-quorum` was accepted for a healthy cluster, which stopped it and renumbered its tags. Each node's read to prove its quorum had timed out after 1 s.
The command is now also refused while a majority of the voters of an established generation is running.

**Cost.** To override such a majority, restart one of its nodes.

**Test.** `TestOverrideIsRefusedWhileSlowVotersAreAMajority`. The panic has none: it needs a failed test.
