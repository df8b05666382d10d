# The query about removed nodes gave an edge the admin token

**Found by.** An independent model's test.

**How it showed.** Without any fault, 20 of 20 commands whose endpoints were an edge and a core node sent the admin token to the edge.

**Cause.** A regression of [the query about removals](commands-trust-a-removed-node.md). A connection learned its TLS state from an `httptrace` hook, and the query dialed other nodes with the context that had
that hook. `WithClientTrace` composes hooks, so each further handshake overwrote the first connection's state. The edge then had a core node's certificate, and its responses needed no attestation either.
No test had enabled both checks, as every command does.

**Fix.** Only the connection's own handshake gets that context.

**Test.** `TestRemovalQueryLeavesTheEdgesCertificateOnItsConnection`.

**Cost.** None.
