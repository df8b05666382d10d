# One broken link blocked the recovery after a restart

**Found by** an independent model's test.

**How it showed.** Two of three nodes had no route to each other, and the third restarted. All requests failed for as long as the route was missing.

**Cause.** Only the node with the newest log starts a generation, and it had to collect each report and fence itself.

**Fix.** A node asks the others to relay its query to each node that was silent in its previous step, and sends the fence on the same path. The relayed queries run beside the direct ones,
within the same timeout. The target checks the original caller's key number. A relayed report is never the source of a join, and a relayed quorum prevents a recovery.
No rule changes, because the model assumes nothing about the path of a message.

Letting the node with all reports fetch the newest log was rejected by reasoning: it needs a transfer of a stopped member's log, and a new step in the model.
Relaying only after a failed direct query would have added 2 s to each step while a node is down.

**Cost.** While no node serves, each step sends one more request for each pair of a silent and an answering node. The relay and the target need this release.
The node with the newest log must still have Raft links to a majority, including itself.

**Test.** `TestThirdNodeRelaysARecoveryOverABrokenLink`, `TestRelayedRequestOfAReplacedMachineIsRefused`.
