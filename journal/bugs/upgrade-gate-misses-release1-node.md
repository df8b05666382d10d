# A node of release 1 counted as upgraded

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** A machine with release 1 was added, or replaced a node, during the upgrade. Limited tokens were then issued, and it
ignored their limits.

**Cause.** `cluster add` recorded the answering node's version, and release 1 never writes its own.

**Fix.** An added node has the lowest version that could start. While release 1 can still start, each start and each change of the nodes
asks the running nodes for their version. For one that does not answer, see [upgrade-gate-misses-paused-node](upgrade-gate-misses-paused-node.md).

**Cost.** Up to 3 s at a start during an upgrade from release 1, if a node does not answer.

**Test.** `TestNodeThatIsReplacedByRelease1CountsAsNotUpgraded`.
