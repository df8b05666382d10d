# An edge and the core nodes lost each other's addresses

**Found by** an independent model's test.

**How it showed.** After all core nodes were exchanged, an edge with an empty data directory refused every client. After a change of addresses, an edge stayed listed as unreachable at its old one.

**Cause.** An edge knew only its stored and configured lists, and had no route by which to report itself.

**Fix.** Core nodes state their endpoint in their pings, and an edge without a serving node polls the caller. A removed node has a valid certificate too, so the edge stores the highest
key number that it has seen, and adopts an unlisted caller only above that. An edge whose record is outdated calls `edge/register`, at most every 10 s.

That left an edge that moved alone refusing the running core nodes, because it expected the key numbers of their new, unused directories. Only a polled number is now a minimum,
as it already was for an edge that `wisp cluster add` had written.

**Cost.** An edge that has lost its data, and reaches no configured node, cannot tell a node that was added and removed since from a current one. It already trusted removed nodes of its configuration then.

**Test.** `TestEdgeWithoutItsDataFindsReplacedCoreNodes`, `TestMovedEdgeIsListedAtItsNewAddress`, `TestEdgeAdoptsNoRemovedOrReplacedCaller`, `TestOnlyAPolledKeyNumberIsAMinimum`.
