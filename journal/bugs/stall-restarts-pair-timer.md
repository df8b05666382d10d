# A stall of a second node delayed the pair

**Found by** a history check, as the [remainder of an earlier fix](../pair-isolation.md).

**How it showed.** One of three nodes was down, and a second stalled for 2 s, which restarted the 12 s before a pair forms. A crash in that time left no quorum.

**Cause.** The timer ran only while exactly one node was silent, unless that node was already isolated.

**Fix.** It continues while the same node stays silent, unless the member itself has stopped serving. It still starts only when one node alone is silent, so the last node to return from
a partition of all three gets the whole delay. Both nodes must still agree. The model lets a node isolate any other at any time, so the time of that step does not affect safety.

**Cost.** A node that failed shortly before a partition of the other two may have to copy the database when it returns.

**Test.** The timer's test in `isolation_test.go` expected the restart, and now expects the opposite.
