# drain succeeded with packs left

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** While a member of an external etcd was paused, `cluster drain` exited 0 although the node still had needed packs.

**Cause.** After a timeout, the status silently used the configured nodes, none of which drains, and still reported a quorum.

**Fix.** A status reports a quorum only with the current list, which it reads again if necessary. `cluster add`, `remove` and the key commands use the same status. `drain` also fails if the node is no longer draining.

**Cost.** None.

**Test.** `TestStatusWithAQuorumHasTheCurrentNodes`.
