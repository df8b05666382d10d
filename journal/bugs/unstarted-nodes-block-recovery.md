# A recovery waits for nodes that have never started

**Found by** an independent tester (a model), part: history.

**How it showed.** Two nodes were added to three. Before they first started, the three restarted together, and waited for reports from four of five.

**Cause.** A recovery counts the listed nodes, also those that Raft has never admitted.

**Fix.** The fourth report only excludes a later generation on the absent nodes and one rolled-back disk. Such a generation would have fenced two of the three, so
one intact disk would have its promise. The members of the newest log therefore recover alone if all report, they are a majority, and none had promised a later generation.

A flag on added nodes was rejected: release 2 would neither clear it nor respect it.

In the model, the rule without its condition on promises loses a write in 13 steps. With it, four complete searches of up to 282 million states lose none.
Two with wider bounds ended unfinished at 201 million states, without a violation.

Still open: three unstarted nodes of six leave no majority that could establish a generation. And a recovery that is interrupted after its fence leaves promises, so the next one waits.

**Cost.** One field in reports. The rule is off while a reporter runs release 2.

**Test.** `TestRecoveryNeedsNoNodesThatNeverStarted`, the model's `unstarted` scenarios, and `TestKnownIssueRecoveryWhenHalfOfTheNodesNeverStarted`.
