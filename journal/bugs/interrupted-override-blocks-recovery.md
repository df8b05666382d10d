# An interrupted override blocked an ordinary recovery

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** One node failed during `force-quorum`. Four healthy nodes of five then waited for it.

**Cause.** The override replaced the ordinary rule until a generation was established.

**Fix.** The ordinary rule applies while a node of the override is absent, and an override expires with its command, after 10 minutes.

**Cost.** None.

**Test.** `TestOverrideThatLacksANodeAllowsAnOrdinaryRecovery`.
