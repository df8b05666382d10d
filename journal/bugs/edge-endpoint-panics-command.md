# A command with an edge among its endpoints panicked

**Found by.** An independent model's test.

**How it showed.** With an admin token of release 4, three core nodes and two edges, 21 to 54 of 120 commands panicked with an index out of range.

**Cause.** [The same overwritten TLS state](edge-gets-admin-token.md). The first answer cancels the other queries, and a cancelled handshake left a state without certificates.

**Fix.** Only the connection's own handshake gets the context with its hook.

**Test.** `TestRemovalQueryLeavesTheEdgesCertificateOnItsConnection`, whose second token has no prefix.

**Cost.** None.
