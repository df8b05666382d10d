# A new cluster of mixed releases counted as upgraded

**Found by** an independent tester (a model), part: recovery fixes.

**How it showed.** A cluster first started with one node of release 2. At its restart, that node exited with "expected format version 2, actual format version 3".

**Cause.** The first node recorded its own format version for all configured nodes. It asked the nodes for their versions before it had added them to the list.

**Fix.** It asks afterwards.

**Cost.** With an external etcd, what needs the current release on all nodes is refused until each has started once.

**Test.** `TestFirstStartAssumesNoReleaseForTheOtherNodes`.
