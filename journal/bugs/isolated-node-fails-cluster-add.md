# An isolated node made commands report no quorum

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** With one node cut off from the others, `cluster add` failed in a third of the runs.

**Cause.** A status without a quorum is a successful answer, so the client tried no other node.

**Fix.** Commands ask every configured endpoint before they accept such a status. A host name that stands for several nodes counts as one endpoint.

**Cost.** `cluster status` takes up to 10 s longer if there really is no quorum.

**Test.** `TestClusterStatusPrefersANodeWithAQuorum`.
