# Sites lost their standby connections, and stayed on one edge

**Found by** an independent model's test.

**How it showed.** After one of two edges behind a load balancer had restarted, the failure of the other made a release 80 s late. No idle site moved back to the returned edge.

**Cause.** A session whose five candidates all reached its own node never tried again, and one with a standby in its own zone kept that. Only core nodes compared their sessions.

**Fix.** Both cases are retried with the backoff of a lost standby connection, which ends at 4 hours, if the client has had that many standby connections, or one in another zone, since its start. Edges compare their sessions with each other.

The first version retried without that condition. An independent model's test showed that an idle site whose address always leads to one node, as with port forwarding, then used 44 KB in 260 s instead of 0.4 KB.

**Cost.** Up to five handshakes for each retry while a node or zone is down. A client that starts during that time cannot tell it from a permanent state, and does not retry in that session.

**Test.** `TestStandbyIsSelectedAgainOnceTheSecondNodeOfABalancerReturns`, `TestAddressThatAlwaysLeadsToOneNodeIsNotDialedAgain`, `TestStandbyInTheZoneOfItsSessionIsSelectedAgainOnlyAfterOneInAnotherZone`, `TestIdleSitesMoveToAReturnedNodeOfTheSameRole`.
