# Deleting a tag erased its withdrawals

**Found by** an independent tester (a model), whose part was the cluster.

**Symptom.** After `tag delete` and a `tag set` to the previous version, robots finished downloading the bad version and started it, or returned to it after a failed hook.

**Cause.** A deletion, also through the OCI API, kept only the tag's record, without its earlier and withdrawn versions.

**Fix.** It keeps both, and the move that creates the tag again counts like any other.

**Cost.** A deleted tag's metadata keeps those lists. A node of release 2 still erases them.

**Test.** `TestRecordListsTheVersionsWithdrawnFromItsSite`.
