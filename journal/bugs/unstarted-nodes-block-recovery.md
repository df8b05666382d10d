# A recovery waits for nodes that have never started

**Found by** an independent tester (a model), part: history.

**How it showed.** Two nodes were added to three. Before they first started, the three restarted together, and waited for reports from four of five.

**Cause.** A recovery counts the listed nodes, also those that Raft has never admitted.

**Fix.** Open, and not attempted. An added node could count only once a commit records its first admission. That rule needs a check in the recovery
model.

**Cost.** None.

**Test.** `TestKnownIssueRecoveryWithoutNodesThatNeverStarted`.
