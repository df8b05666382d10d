# A recovery could miss a pair that formed during its fence

**Found by** comparing the code with the recovery model, in which a node fences itself before the others.

**How it showed.** Node b sends its fences. Node a reports, rejoins through b and c, and forms a pair with b before b's own fence has run. The new generation does not wait for a,
whose report had no pair. Then b and c commit a write, b's disk returns to the pair, and a and b recover without the write.
A test that ordered these steps lost the write. It was not seen on real processes, where b's own fence would have to wait for a whole rejoin and a pair.

**Cause.** The node's own fence runs beside the others, and a fenced node may rejoin a generation that still serves.

**Fix.** The node discards the reports if its log has gained a membership change since it sent the fences, and repeats them. Fencing itself first would add a sync and a stop of etcd to each recovery.

**Test.** `TestRejoinDuringAFenceDiscardsTheReports`.
