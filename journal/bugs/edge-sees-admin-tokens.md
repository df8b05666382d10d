# An edge saw admin tokens, and chose the keys of a new robot

**Found by.** An independent model's review of the documented limits. A second one found that the first fix covered only new stored tokens.

**How it showed.** A command whose endpoints included an edge sent it the admin token, or the ID token or code of a login, which the edge could exchange itself.
A modified edge could answer an enrollment with its own signing keys.

**Cause.** Clients accepted every certificate of the CA alike, although it states the role.

**Fix.** A response with the registry's keys needs, if it comes from an edge, a core node's signature over it and a nonce. That uses the node's TLS key, because a new robot can verify only the CA.
A command's connection to an edge is usable only after a core node has attested in that way that the credential is not an admin's. The query has the token's hash, or the login's issuer.
No attestation means no token. An unknown token is not sent either, because a restore can make it an admin's. The prefix `wisp_admin_` only spares the query.

A command that finds only edges fails after eight dials for each edge that it has seen, without delays. One dial would not do, because a load balancer may also lead to core nodes.

| Rejected | Why |
|---|---|
| The prefix, and refusing edges for routes that need an admin | The first fix. It missed logins, earlier tokens, streamed routes and every route below that scope |
| A prefix for logins too | The client generates the token before it learns the scope, and earlier tokens stay uncovered |
| Core nodes refuse admin tokens that an edge forwards | The edge has the token by then, and can use it directly |
| All commands or all logins refuse edges; robots enroll only at core nodes | Pushes, CI logins and enrollments through edges are documented, and sites may reach nothing else |
| A TLS tunnel through the edge | Core nodes would lose the clients' addresses, and their certificates lack the edge's host |

**What no fix can cover.** A browser, an OCI client or `curl` that is given an edge's address sends its credential once the certificate fits the CA and the host name, before any code of Wisp
but the edge's has run. Robots of release 3 and OCI clients need that same certificate to pull through an edge, and the edge serves a browser's scripts. Commands of releases 3 and 4 behave alike.

**Cost.** A command with an admin token needs a core node among its endpoints, and so does a login whose issuer has an admin rule. Any other command, and an enrollment, makes one more request through an edge,
with a certificate chain in its response, and needs an upgraded core node behind it. Enrolled robots make none. Anyone can learn whether an issuer has an admin rule.

**Test.** `TestEdgeDoesNotSeeAnAdminToken`, `TestLoginThatCouldGetAnAdminTokenAvoidsEdges`, `TestAdminTokenWaitsOnlyForEndpointsThatMayBeCoreNodes`, `TestEdgeCannotReplaceTheKeysThatAClientLearns`.
