# A recovery waits for nodes that have never started

**Found by** an independent tester (a model), part: history.

**How it showed.** Two nodes were added to three. Before they first started, the three restarted together, and waited for reports from four of five.

**Cause.** A recovery counts the listed nodes, also those that Raft has never admitted.

**Fix.** The fourth report only excludes a later generation on the absent nodes and one rolled-back disk. Such a generation would have fenced two of the three, so
one intact disk would have its promise. The members of the newest log therefore recover alone if all report, they are a majority, and none had promised a later generation.

In the model, the rule without its condition on promises loses a write in 13 steps. With it, four complete searches of up to 282 million states lose none.
Two with wider bounds ended unfinished at 201 million states, without a violation.

That left three cases: three unstarted nodes of six, a recovery that was interrupted after its fence, and one in which the node with the newest log kept running.
So `cluster add` now marks the record as unstarted, and members omit such nodes from their lists. Serving nodes poll it, and clear the mark in a commit once it answers.
A first version waited for its request instead, which a node with outdated addresses of its peers never sent (`TestAddedNodeJoinsWithOutdatedAddresses`).
For Raft and recoveries, that equals an addition at that later time, so no rule changes.

Still open: release 2 would admit a marked node, so nodes that are added before the upgrade is complete get no mark, and have only the first rule.
Marking them later is unsafe, because their records keep the upgrade incomplete, so any node may return to release 2.

The first rule now also covers a node that kept running. It lacked its members before the fence. And it reported its applied index, so another node could send a fence, find the longer log, and leave only
promises behind; a tester (a model) suspected that. It now reports the end of its log. Both values only decide who sends a fence, which in the model any node may do at any time.

**Cost.** One field in reports and one in node records. The first rule is off while a reporter runs release 2.

**Test.** `TestAddedNodeCountsFromItsFirstStart`, `TestRecoveryNeedsNoNodesThatNeverStarted`, `TestRunningNodeWithTheNewestLogNeedsNoNodesThatNeverStarted`, the model's `unstarted` scenarios, and `TestKnownIssueRecoveryWhenHalfOfTheNodesNeverStarted`.

**Closed.** Release 2 [no longer runs beside the current release](../removals.md). The code and tests for that are removed.
