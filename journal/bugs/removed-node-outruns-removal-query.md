# A near removed machine outran the query about it

**Found by.** An independent model's test.

**How it showed.** With the current nodes 400 ms away, a command without stored state sent its admin token to a near removed machine.

**Cause.** The query's timeout allowed for the round trip of the machine in question, not of the endpoints that were asked.

**Fix.** The TCP handshake, the TLS handshake and the request each have the timeout, plus four times the previous step.

**Cost.** A node that completes a handshake and then hangs delays the command a little longer. An endpoint whose TCP handshake takes over a second still counts as unreachable.

**Test.** `TestCommandWithoutStateLearnsOfARemovalFromADistantNode`.
