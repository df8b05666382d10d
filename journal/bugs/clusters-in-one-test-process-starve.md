# Two cluster tests failed on an idle machine

**Found by** a run of `.ci/run`.

**How it showed.** `TestLargeDatabaseSurvivesACrashWhileANodeIsDown` found no pair, and the nodes of `TestNodesMoveToNewAddresses` lost their quorum just after a start. Both passed alone.

**Causes.** The first test committed 128 MiB of padding at once, which hung that member for 5 s. With the test's exclusion delay of 1 ms, the other two rightly formed a pair without it, and the test then stopped one of those.
In the second, loopback round trips took 477 ms and a first start 22 s instead of 1: 32 tests with up to five nodes each shared one process, its race detector and its disk.

**Fix.** The padding is committed in steps of 1 MiB, and the test now checks the database's size. A serial package runs at most 12 tests at once. No limit or timeout of a test changed.

**Not shown.** Neither failure was reproduced on demand, so both causes rest on the logs. Whether starved nodes make each other rejoin is still untested.
