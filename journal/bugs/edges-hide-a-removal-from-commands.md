# A command with edges among its endpoints sent its token to a removed machine

**Found by.** An independent model's test.

**How it showed.** Commands without stored state had a removed core node and a current edge as endpoints: 24 of 40 sent that machine their token. With five edges and two current core nodes, 2 of 40 did.

**Cause.** [The query about removals](commands-trust-a-removed-node.md) read a header, which an edge could forge. So it ignored edges, which still counted among its four endpoints.

**Fix.** The numbers are in the attested body of `tokens/classify`, which an edge relays. An attestation by the node in question does not count.
Believing an edge's header was rejected: a modified edge could then lock the admin out of a core node, or deny a removal.

**Cost.** One signature and one further linearizable read for each query.

**Test.** `TestCommandWithoutStateLearnsOfARemovalThroughAnEdge`, `TestEdgeCannotReportACoreNodeAsRemoved`.
