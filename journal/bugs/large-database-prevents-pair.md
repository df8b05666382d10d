# A restart with one node down stopped a large registry

**Found by** an independent tester (a model), whose part was known issues.

**Symptom.** With 160 MB of metadata and one node dead, restarting another with SIGTERM stopped the registry. So did a restart within 12 s of the failure, at any size.

**Cause.** A pair forms only after 12 s and below 128 MiB, because forming it pauses requests while the database is copied.

**Fix.** A node that gets SIGTERM forms the pair before it exits, if the third node refuses connections or has been silent for 12 s. Its stop ends the quorum anyway.

A crash is not covered. In the first 12 s it cannot be: the remaining node cannot exclude that the crashed disk lost a write which only the third node has. Above 128 MiB, it needs a pair that forms without
a copy during the pause, which was not built. A build without the limit survived the crash at 163 MB, but the first failure stalled requests for 4.6 s (one run), which grows with the size.
Recording the pair as a Raft entry would need no copy, but the model's scenario `removal-marker-delayed-3` then loses a write in 10 steps.

**Cost.** Such a stop takes as long as a restart of both nodes, and at most about a minute.

**Test.** `TestNodeFormsAPairBeforeItStops`.
