# A second node restart failed a long push

**Found by** an independent tester (a model) of clients.

**Symptom.** An upload survived one node's restart, and failed at once as "unreachable" at the next, 25 s later.

**Cause.** The 20 s for retries began at a call's first failure, and included the time of a healthy attempt.

**Fix.** For commands, they begin again when an attempt that was connected for at least a second is interrupted. Refusals do not count, because a node without quorum refuses slowly. After 16 renewals a call fails as before, so a proxy that ends every long request cannot keep it running forever. A site's leader keeps the old rule, which decides when it yields.

**Cost.** Behind such a proxy, a call makes up to 16 more attempts.

**Test.** `TestLongCallSurvivesSeveralInterruptions`.
