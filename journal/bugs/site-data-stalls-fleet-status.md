# Site data stalled the first fleet status of a node

**Found by.** An independent model's test.

**How it showed.** With site data for 300 sites and nodes 80 ms apart, the first status on a restarted node took 77 s. A caller's timeout discarded the work.

**Cause.** The log of each tag needed a linearizable read, and one mutex serialized them.

**Fix.** Logs are read from the node's own copy, because their hash chain verifies them; a mismatch repeats the read linearizably. Tags load concurrently, and a caller's cancellation no longer ends the summary. The same status takes 1.8 s.

**Cost.** One local read for each tag remains.

**Test.** `TestFirstStatusOfANodeMakesNoLinearizableReadForEachTagOfSiteData`.
