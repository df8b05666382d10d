# A load balancer that terminates TLS gave an edge the admin token

**Found by.** An independent model's test.

**How it showed.** With the manual's HAProxy configuration and an edge as one backend, admin commands succeeded, and the edge received their token.

**Cause.** Clients [recognize an edge by its certificate](edge-sees-admin-tokens.md), and saw the load balancer's. The manual did not say which nodes may be backends.

**Fix.** The documented configuration terminates TLS only for core nodes, and forwards TCP to edges at a second port. An operator who lists an edge in the first group still exposes the token:
the load balancer selects a backend for each request, after the client has sent it.

| Rejected | Why |
|---|---|
| Clients treat every foreign certificate as an edge's | No admin command would work through such a load balancer |
| A health check that edges fail | HAProxy 2.6 uses a backend until its first check, and a modified edge passes any check |

**Cost.** A second port or address for edges.

**Test.** `TestDocumentedLoadBalancerGivesAnEdgeNoAdminToken` runs HAProxy with the manual's text.
