# Two hung nodes kept their clients

**Found by** an independent model's test. A model's review of a test's log found the second cause.

**How it showed.** The storage of a zone with two of five nodes hung. Each command that first reached one of them waited 15 to 35 s.

**Cause.** A stalled node sent its clients away only if no other node was stalled. It also readmitted them whenever its process was saturated, because load excused an overdue probe.

**Fix.** It also yields if a majority of the nodes is responsive, and hands the leadership only to such a node. Load no longer ends a stall that was declared.

**Cost.** A node that has stalled and then becomes busy gets its clients back only after a successful probe.

**Test.** `TestStalledNodesYieldToAResponsiveMajority`, `TestLoadEndsNoDeclaredStall`.
