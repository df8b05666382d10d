# Sites lost their standby connections, and stayed on one edge

**Found by** an independent model's test.

**How it showed.** After one of two edges behind a load balancer had restarted, the failure of the other made a release 80 s late. No idle site moved back to the returned edge.

**Cause.** A session whose five candidates all reached its own node never tried again, and one with a standby in its own zone kept that. Only core nodes compared their sessions.

**Fix.** Both cases are retried with the backoff of a lost standby connection, which ends at 4 hours. Edges compare their sessions with each other.

**Cost.** Up to five handshakes for each retry at a site whose addresses lead to one node or zone.

**Test.** `TestStandbyIsSelectedOnceTheBalancerHasASecondNode`, `TestStandbyInTheZoneOfItsSessionIsSelectedAgain`, `TestIdleSitesMoveToAReturnedNodeOfTheSameRole`.
