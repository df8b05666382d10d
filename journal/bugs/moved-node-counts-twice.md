# A node at the former address of another counted as both

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** Five nodes moved, so that d had e's former address, and e did not start. `cluster status` showed e as a voter, and d stored two replicas of some packs.

**Cause.** Calls between nodes accepted any node's certificate. Separately, etcd refused to admit a member at the Raft address of a stopped one, and the admission repeated that forever while it held its lock.

**Fix.** Each call names its node, and the TLS handshake checks the certificate's common name before a request is sent (`transport.PeerPool`). An admission first removes a stopped member at the
same Raft address, and fails with an error if that member runs. Replicas that were stored on the wrong node count as missing, and repair replaces them.

**Cost.** None.

**Test.** `TestNodeAtAnotherNodesAddressCountsOnce`.
