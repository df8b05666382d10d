# No pair formed beside a hung disk

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** One node's filesystem was frozen. The restart of another, 45 s later, stopped the registry.

**Cause.** The hung node answered comparisons from memory, so it was not silent, and then blocked each fence.

**Fix.** A node counts as silent while the probes of [the hung log](hung-log-stalls-clients.md) are overdue. A missing checksum would not do as the sign: joining nodes and those of release 1 have none.

**Cost.** None.

**Test.** `TestPairFormsWithoutAHungMember`.
