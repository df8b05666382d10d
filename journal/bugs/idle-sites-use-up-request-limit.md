# Idle sites held every request slot

**Found by** an independent model's test.

**How it showed.** With one of three nodes down and the others at 70% of their connection limit, pushes and tag reads got "node is at its limit of 2048 requests" without end.

**Cause.** Streams that never end counted against the limit for requests, which equals that for connections. An idle site has three on its two connections.

**Fix.** Sessions, `WatchNodes` streams and downloads over TCP each have their own limit. A connection in the last eighth of the connection limit serves one request of a push or admin token, so that sites cannot lock out a rollback.

**Cost.** A node can have five times as many open requests in all. Sites open at most three for each connection.

**Test.** `TestIdleStreamsDisplaceNoRequest`.
