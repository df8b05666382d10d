# An edge saw admin tokens, and chose the keys of a new robot

**Found by.** An independent model's review of the documented limits.

**How it showed.** A command whose endpoints included an edge sent it the admin token. A modified edge could answer an enrollment with its own signing keys.

**Cause.** Clients accepted every certificate of the CA alike, although it states the role.

**Fix.** Commands drop a connection to an edge before they send an admin token. A token's scope was visible only to the registry, so new admin tokens start with `wisp_admin_`.
For others, a route that needs an admin has that effect. A response with the registry's keys needs, if it comes from an edge, a core node's signature over it and a nonce.
That uses the node's TLS key, because a new robot can verify only the CA.

| Rejected | Why |
|---|---|
| Core nodes refuse admin tokens that an edge forwards | The edge has the token by then, and can use it directly |
| All commands refuse edges; robots enroll only at core nodes | Pushes and enrollments through edges are documented, and sites may reach nothing else |
| A TLS tunnel through the edge | Core nodes would lose the clients' addresses, and their certificates lack the edge's host |

**What remains.** An edge sees the other tokens of its clients, and their logins: it ends their TLS connections. An admin token without the prefix passes it for an operation such as `tag list`.

**Cost.** A command with an admin token needs a core node among its endpoints. An enrollment through an edge has one more certificate chain, and needs upgraded core nodes.

**Test.** `TestEdgeDoesNotSeeAnAdminToken`, `TestEdgeCannotReplaceTheKeysThatAClientLearns`.
