# Two connected clusters acknowledged pushes

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** A pair returned after a forced quorum, and could not reach the forced node for 5 s. Both sides then served indefinitely, and `cluster status` succeeded.

**Cause.** A serving node never looked for another generation, and a comparison across generations counted as agreement.

**Fix.** The comparison of each second carries the epochs of [the returning pair](returning-pair-undoes-forced-quorum.md), so the lower side stops and joins. A node whose epoch changes closes and opens all its services,
because revisions are assigned again and its caches would keep discarded records. `cluster status` fails if a node serves another generation.

**Cost.** Requests that run on such a node are aborted, and clients repeat them.

**Test.** `TestReturningPairJoinsForcedQuorum`.
