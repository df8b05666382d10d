# An unreadable blob got status 200

**Found by** an independent tester (a model) of request histories, by reading.

**Symptom.** GET of a lost or unreachable blob or manifest gave status 200 and an empty body, instead of 404 or 503.

**Cause.** `http.ServeContent` sends the status before its first read.

**Fix.** The status waits for the first byte, in the registry and in the agent. A later error can still only truncate the response.

**Cost.** None.

**Test.** `TestFailedFirstReadGivesAnErrorStatus`.
