# A paused node of release 1 counted as upgraded

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** As in [upgrade-gate-misses-release1-node](upgrade-gate-misses-release1-node.md), with the replaced node paused while the last node restarted.

**Cause.** A node that did not answer kept its recorded version, and the upgrade was then completed permanently.

**Fix.** While release 1 can still start, such a node is recorded as running it. An upgraded node corrects its own record within a second, or at its start.

**Cost.** An upgrade from release 1 is incomplete until a node that was down meanwhile returns or is removed.

**Test.** `TestUnreachableNodeCountsAsUpgradedOnlyOnceItRecordsThat`.
