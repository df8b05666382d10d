# Refused uploads wasted bytes

**Found by.** It was a documented limit.

**How it showed.** Four large pushes through one node with slow replication sent up to 8% of their bytes again.

**Cause.** A node refuses uploads beyond its limit, and each refused request had already sent up to an HTTP/2 window.

**Fix.** After its first repeated request, a push sends `Expect: 100-continue`, and the body only once the node reads it. The four pushes were not measured again.

**Cost.** One round trip for each later batch of that push. An edge answers the header itself, so it saves nothing there: Go's HTTP/2 server removes the header, and the edge's transport to core nodes cannot wait for status 100.

**Test.** `TestRepeatedUploadSendsItsBodyOnlyOnceItIsAdmitted`; for edges, `TestKnownIssueEdgeRequestsTheDeferredBodyOfARefusedUpload`.
