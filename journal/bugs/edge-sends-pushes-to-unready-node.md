# Edges sent pushes to a node that was not ready

**Found by** an independent model's test.

**How it showed.** One core node's pack index was unwritable. Every OCI push of a third of the tokens failed through every edge.

**Cause.** The node answered 503 at `/readyz`, but its answer to an edge's poll did not depend on its storage.

**Fix.** The poll fails for the same reasons as `/readyz`. Ranking a node last after any 503 was not added: most such answers concern the request or the whole cluster.

**Cost.** Edges move their sessions off a node that rebuilds its index.

**Test.** `TestPollTellsASlowNodeFromAHungOne`.
