# A site without a standby connection missed its node's failure

**Found by** an independent tester (a model), and a fleet test.

**Symptom.** If a node hung just after a site had connected, or soon after the failure of another node, the site's next release was up to 90 s late.

**Cause.** A standby connection reports only the failures that follow its start, and a lost one was replaced after 30 s.

**Fix.** Once the alerts of one connection flow, the leader pings the other, which covers every earlier failure. It replaces the first lost standby connection, and one whose node has failed, after 1 s.
A site with only one address was [fixed later](load-balancer-hides-hung-node.md).

**Cost.** Two pings for each standby connection.

**Test.** `TestIdleSessionEndsIfItsNodeFailsBeforeTheStandbyConnection`, `TestLostStandbyConnectionIsReplacedWithoutBackoff`.
