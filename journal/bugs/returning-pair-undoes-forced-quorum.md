# A returning pair erased the writes after a forced quorum

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** After `force-quorum` on one node and an acknowledged `tag set`, all nodes restarted, the former pair first. The tag vanished, and sequences went back.

**Cause.** The pair recovered alone, and a node joined any serving node, whatever its own log held.

**Fix.** Each forced recovery starts an epoch: the greater of the time and the highest known epoch plus one. Logs are ordered by epoch first. Nodes store the highest epoch of
each history, and pass it on with every report, query and comparison. A node stops serving a lower epoch, joins none, and starts no unforced generation from one.
A pair whose nodes have both restarted waits up to 2 s for the third report. A replaced log of a lower epoch is kept in `etcd/replaced/`.

Comparing only generations fails in the bounded model: the forced node fences the pair and stops, and the pair restarts above that promise. With epochs, the model holds for one
and two overrides. The epoch becomes known when its generation is established, not with the fence, so a refused fence stops no cluster.

One part has no fix. A pair that reaches no node of the override cannot distinguish it from that node being down, in which case it must serve. It loses its writes on contact.
For the same reason, an abandoned forced disk wins if it returns.

**Cost.** Up to 2 s for each round of queries when both nodes of a pair restart and the third is paused or cut off.

**Test.** `TestReturningPairJoinsForcedQuorum`, `TestPairThatKnowsOfForcedQuorumDoesNotRestart`.
