# A node outside a failed override established it

**Found by** an independent tester (a model), part: cluster.

**How it showed.** An override of a and b failed, and the other four of five nodes acknowledged a push. Then e reached only a, and their epoch erased it.

**Cause.** Any voters counted toward the size of the override.

**Fix.** A minority must include every node of the override. That first fix was partial: a majority of all nodes that joined within 10 minutes still established it, even after the command was cancelled.
Now only the node that runs the command establishes a forced generation, and only while the command runs. No outside node is admitted before that. A command that ends tells its nodes to return to their previous logs.

A tester (a model) found two regressions. A cancellation during the fence still started the generation, which admitted nobody for 10 minutes; starts and joins now check the override again
(`TestOverrideThatEndsDuringItsFenceStartsNoGeneration`). And a command for a node that had never joined could not finish; it is refused (`TestNodeOutsideTheNewestListRefusesAnOverride`).

**Cost.** If a node of an override fails, the command must be repeated. If the node of the command crashes, the others discard the override once it reports again, or after 10 minutes.
A node of release 2 would establish it by itself, and [is not included](failed-override-with-release2-erases-cluster.md).

**Test.** `TestOutsideNodeDoesNotReplaceANodeOfAnOverride`, `TestCanceledOverrideReplacesNothing`, `TestOverrideIsNotEstablishedAfterTheNodeOfItsCommandCrashed`.
