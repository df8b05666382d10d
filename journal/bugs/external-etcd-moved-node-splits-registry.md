# A moved node served a second, empty registry

**Found by** an independent tester (a model), part: cluster.

**How it showed.** With an external etcd, a node with a new address and an empty disk could not reach its peers for its first 5 s. It then served empty metadata for good, and
acknowledged a push as sequence 1. After such a decision, a repeated `init` selected the empty metadata again.

**Cause.** A peer that did not answer counted as one without data. And a node overwrote its saved instance ID before its pack store refused the empty metadata.

**Fix.** Empty metadata needs the answer "unused" from every configured node. A used data directory keeps its ID until the pack store has accepted the metadata.

**Cost.** A cluster for a restore starts only once all its nodes run, as with the embedded etcd.

**Test.** `TestEmptyNodeWithANewInstanceIDWaitsForItsPeers`, `TestRefusedStartKeepsTheInstanceIDOfThePacks`.
