# An override included a removed node

**Found by** an independent tester (a model), part: recovery fixes, by reading.

**How it showed.** In a test, `force-quorum` accepted a removed node that the others still answer, as they do until its eviction. No generation admits or counts that node, so a minority would wait for 10 minutes.

**Cause.** The command omitted an unlisted node only if its log was of an earlier generation.

**Fix.** It omits every node that the newest list lacks. It is refused for such a node, and while such a node has the newest log.

**Cost.** None.

**Test.** `TestOverrideIncludesNoRemovedNode`.
