# A restart with one node down stopped a large registry

**Found by** an independent tester (a model), whose part was known issues.

**Symptom.** With 160 MB of metadata and one node dead, restarting another with SIGTERM stopped the registry. So did a restart within 12 s of the failure, at any size.

**Cause.** A pair forms only after 12 s and below 128 MiB, because forming it pauses requests while the database is copied.

**Fix.** A node that gets SIGTERM forms the pair before it exits, if the third node refuses connections or has been silent for 12 s. Its stop ends the quorum anyway.

That did not cover a crash. A build without the limit survived one at 163 MB, but the first failure stalled requests for 4.6 s (one run). A pair now [forms without a copy](../pair-isolation.md), at any size.
A crash in the first 12 s cannot be covered: the remaining node cannot exclude that the crashed disk lost a write which only the third node has.

**Cost.** Beside a node of release 3, such a stop takes as long as a restart of both nodes, and at most about a minute.

**Test.** `TestNodeFormsAPairBeforeItStops`, `TestLargeDatabaseSurvivesACrashWhileANodeIsDown`. Versions have become smaller, so the original script no longer reaches 160 MB.
A copy with more versions, and with SIGKILL instead of SIGTERM, passed at 162 MB.
