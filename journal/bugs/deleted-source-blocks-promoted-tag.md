# A deleted candidate blocked the promoted tag

**Found by** an independent tester (a model), part: rollouts.

**How it showed.** While downloads were paused, a build was promoted to another repository and its source was deleted. Followers of the promoted tag
stalled with "not found" for the source.

**Cause.** The leader has one download for each manifest, and kept the repository and version of its first request. On one robot, the second reference
also waited behind the first.

**Fix.** The leader remembers which requests a refusal has answered, and at once tries the target of any other request. A robot publishes the targets
that wait behind its request. The download stalls only when all are refused, and tries all again after its backoff.

**Cost.** Three optional fields in the peer state, which release 2 ignores. Each new request for a refused manifest costs one plan request.

**Tests.** `TestRefusalAppliesOnlyToItsOwnRequest`.
