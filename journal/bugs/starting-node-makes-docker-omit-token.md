# A starting node made Docker omit its token

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** Behind a TCP load balancer, `docker push` failed as unauthorized if only its first request reached a starting node.

**Cause.** That node answered `GET /v2/` with 503. Docker learns how to authenticate only from a 401 to that request.

**Fix.** A node whose services are closed answers that request with the challenge if it has no token.

**Cost.** A 401 from `/v2/` does not show that a node is ready; `/readyz` does.

**Test.** `TestStartingNodeChallengesAnAnonymousOCIPing`.
