# One request for a tag's history crashed a node

**Found by** an independent model's test.

**How it showed.** With 10,000 pinned sites and 2,190 moves, `GET /api/v1/tags/history` took a node from 0.2 GiB to its limit of 8 GiB. The edge repeated the request on the next node.

**Cause.** The route expanded the sites and pins of every event, kept them all, and encoded the result in memory.

**Fix.** `access.RegisterList` writes one event at a time, as CBOR or JSON, and `wisp tag history` reads one at a time. The response has the same content, so the programs that read it need no change. Counts instead of the lists would have been smaller, and would have broken them.

**Cost.** A failure after the first event resets the response instead of giving a status. The response is as large as before.

**Tests.** `TestTagHistoryIsWrittenWhileItIsRead`, `TestListIsReadBeyondTheResponseLimitAndNeverInPart`.
