# An edge that received no large packets failed pulls

**Found by** an independent model's test.

**How it showed.** The route from the core nodes dropped packets above 1,300 bytes. Three of ten pulls failed after 132 s, although they listed a healthy edge.

**Cause.** Polls and heartbeats are small, so the edge stayed ready. Its large responses ended with a reset, which the client took for no failure of the node.

**Fix.** When one connection times out while its node answers on others, the edge limits the segments of new connections to 1,220 bytes, as clients do, and keeps serving.
A call that is reset twice moves to another endpoint, once.

All ten pulls then took at most 7 s. That needed segmentation offload turned off on the virtual link, whose filter otherwise drops whole batches of small segments: two pulls took 21 and 25 s with it.

Padded polls were rejected: a stalled poll beside heartbeats is also what an overloaded node shows, and failing that node would move its sessions.

**Cost.** The first stall lasts 5 s, and can recur every 10 minutes. A route that drops packets of 1,280 bytes still leaves the edge ready; its calls then fail as unavailable, and clients move.

**Test.** `TestStalledConnectionLimitsTheSegmentsOfLaterOnes`, `TestCallLeavesANodeThatResetsEveryResponse`.
