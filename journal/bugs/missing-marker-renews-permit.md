# Nodes without their data and markers formed a new cluster

**Found by** an independent model's test. Release 4 listed it as a known issue.

**How it showed.** With a read-only `/etc`, in a container, or if a deployment copied the node directories at each start, the marker of the first start could go missing together with the data.
The nodes formed a new cluster, whose pushes were lost when the disks returned.

**Cause.** A permit could be copied, and its use was recorded only beside the copy.

**Fix.** The second start reads the same files as the first, so either both are refused, or the use is recorded in something that is not copied. Only the file that `init` wrote is that. The permit states its path, inode,
creation time and boot, and counts only if the node can overwrite that file, which it does before it serves. In an overlay, the file must be newer than the writable layer.
The recovery rule and its model are unchanged, because only fewer nodes consent. Permits for a restore stay portable, because their cluster accepts no version.

| Rejected | Why |
|---|---|
| A marker anywhere on the permit's filesystem | The directory below a missing mount is one |
| A marker beside the permit | The first fix. A new copy has the permit and no marker |
| A copy counts for an hour after `init` | A wrong mount is likeliest at the first reboot |
| Commands remember the history that they have reached | OCI clients and new CI containers remember nothing |
| Always require `start-empty` | It adds a step to `cluster up` and to every trial on one machine, where the original is at hand |

**Cost.** A new cluster on separate machines needs one `wisp registry start-empty`, as the chart does. So do directories from the `init` of release 4, and those on a machine that has rebooted since `init`.
If the original itself is rolled back within one boot, only the markers protect the cluster. Without creation times, that includes a copy at its path that gets its inode number.

**Test.** `TestFormerMembersFormNoNewCluster`, `TestCopiesOnOtherMachinesNeedTheOperatorForEachEmptyStart`, `TestCopiesOfAPermitFormOneClusterBesideTheirOriginal`, `TestPermitCountsOnlyIfItsUseCannotVanishWithoutIt`,
and `TestPackagedRegistryFormsNoClusterWithoutItsDisk`.
