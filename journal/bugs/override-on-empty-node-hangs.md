# An override for a node with an empty disk never finished

**Found by** an independent tester (a model), part: recovery fixes, as force-quorum-on-empty-node-hangs.

**How it showed.** `force-quorum` for such a node hung, and the registry stayed down.

**Cause.** The normalized report of an empty disk lacked `HasOverride`, so the nodes discarded the override as if its command had ended. That was hidden while such a report also counted as one of
release 2, which [another fix](failed-override-with-release2-erases-cluster.md) ended.

**Fix.** The report keeps the field.

**Cost.** None.

**Test.** `TestOverrideFinishesIfTheNodeOfItsCommandHasAnEmptyDisk`.
