# A broken link between two nodes repeated repairs

**Found by.** An independent model's test.

**How it showed.** In an idle registry of five nodes, the same packs were copied and deleted without end.

**Cause.** Each end of the link counted the other as failed, and fetched its packs. A node that reached both deleted those copies.

**Fix.** A node asks the others to ping each node that it cannot reach, and counts that as failed only if none succeeds. A record in etcd would do the same, but would store a temporary fault.

**Cost.** One request a second to each node while one is unreachable. Nodes of releases 3 and 4 do not answer it.

**Test.** `TestBrokenLinkBetweenTwoNodesRepeatsNoRepair`.
