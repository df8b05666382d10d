# A removed node keeps the key that signs tags (open)

**Found by.** It was a known issue.

**How it showed.** The keys that robots trust accept a record that was signed with a removed node's directory.

**Cause.** All nodes have the same signing key and robot CA.

**Fix.** None; this is reasoning, not an attempt. A node cannot be made to erase the key, because it may be dead or stolen. Robots cannot refuse the key until every
other node has another, which only the offline key can announce. That is `keys rotate` and `keys retire`, and it needs two restarts of each node, which `cluster remove`
cannot perform. A key for each node would avoid that, but is another trust format, and every existing disk has the shared key. What is promised holds: nodes refuse
the removed node's certificate, and a rotation ends the trust in its keys.

**Cost.** None.

**Test.** `TestKnownIssueRemovedNodeCanStillSignTags`.
