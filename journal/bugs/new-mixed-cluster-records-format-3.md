# A new cluster of mixed releases counted as upgraded

**Found by** an independent tester (a model), part: recovery fixes.

**How it showed.** A cluster first started with one node of release 2. At its restart, that node exited with "expected format version 2, actual format version 3".

**Cause.** The first node recorded its own format version for all configured nodes. It asked the nodes for their versions before it had added them to the list.

**Fix.** It asks afterwards. A first version also counted a node that did not answer as one of an earlier release, and a tester (a model) found that two of three nodes
on an empty external etcd then refused a restore (unstarted-node-blocks-restore). Such a node has never opened the metadata, so it counts as upgraded, and exits at its first start if it is not.
A cluster counts as new until it has a token. Its list of nodes was not enough, because a second node can start between that commit and the format version.
That node then counted a silent one as not upgraded, and a tester (a model) saw the restore refused again (concurrent-start-blocks-restore).

**Cost.** That first start waits up to 3 s for a silent node.

**Test.** `TestNewClusterIsUpgradedUnlessANodeReportsAnEarlierRelease`, `TestSecondNodeOfANewClusterCountsASilentNodeAsUpgraded`.
