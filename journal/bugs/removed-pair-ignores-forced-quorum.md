# A removed pair kept serving after a forced quorum

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** After an override, the missing pair was replaced and removed. When it booted again, it served old sequences and acknowledged pushes.

**Cause.** The [epochs](returning-pair-undoes-forced-quorum.md) travelled only in requests that a removed node may not make.

**Fix.** A node that is refused as removed asks for the epochs on a read-only route that every node certificate may call.

**Cost.** None.

**Test.** `TestRemovedPairLearnsOfForcedQuorum`.
