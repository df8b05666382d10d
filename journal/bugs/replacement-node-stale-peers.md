# A replacement node never joined

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** An empty node whose configured peers had both been replaced waited for them indefinitely.

**Cause.** It dialed only configured nodes, and serving nodes never told it their addresses.

**Fix.** Comparisons and state queries carry the caller's address, and the receiver dials it too.

**Cost.** None.

**Test.** `TestEmptyNodeJoinsNodesThatItsConfigurationLacks`.
