# The pair formed again every 6 s

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** One node accepted no connections but could make them. The other two formed a pair 9 to 16 times in 2 minutes.

**Cause.** The silent node rejoined through its own connections, which ended the pair.

**Fix.** A pair admits the third node only after calling it back.

**Cost.** None.

**Test.** `TestPairAdmitsNoNodeThatItCannotReach`.
