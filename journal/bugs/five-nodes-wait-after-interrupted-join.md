# Four of five nodes waited after an interrupted join

**Found by** an independent tester (a model), whose part was known issues.

**Symptom.** With one of five nodes dead, the others were killed while one rejoined. They then waited for the dead node.

**Cause.** That of [four nodes](four-nodes-wait-for-dead-node.md): four voters were counted as three.

**Fix.** The same. Here the last membership change is an admission.

**Cost.** None.

**Test.** `TestFourOfFiveNodesRecoverAfterAnInterruptedJoin`.
