# Keys that only a rotation ends

**Found by.** An independent model's review of the documented limits.

**How it showed.** Three kinds of directory can still sign tags: those of the old cluster after a restore, unused ones from `--keys-from`, and that of a removed node of release 3. None is fixed.

## The old cluster's machines

**Attempt.** The confirmation revoked every key number below those of the restored nodes. A robot that had enrolled after the snapshot, and was off during the restore, was then refused for good
with `is not enrolled in this registry`. `TestRobotThatTheSnapshotLacksReturnsAfterTheConfirmation` shows that, and the change was removed.

**Why.** That robot has only a certificate from an old node, and so has whoever holds the old machine. The registry accepts both or neither. Every restore can have such robots, and a lost machine is
rarely a stolen one. The same holds for the withdrawals that robots return, and for archives, which old nodes have signed. Only the operator knows when the robots have returned, and a retirement is that statement.

**Not tried.** Revoking the keys only on robots, while the registry still accepts old certificates and returned records. The old machine could then read images but release none.
It would void every archive at each restore.

## Directories from `--keys-from`

The command has no cluster to ask, and its source may be read-only or one of several copies. Its numbers are therefore a function of that copy: two uses give equal keys, and an unused
directory has exactly the numbers that the next restore takes. Revoking unclaimed numbers would revoke that restore's nodes, and robots would refuse them. A random choice among 24 spare keys makes
two sets of three nodes overlap in a third of the cases, and no removal could know it either. Such a directory is as secret as the copy from which it came.

## The shared key of release 3

All nodes hold it, and robots accept no other. It can be withdrawn only after each remaining node has a key that the removed one lacks, and robots accept a new key only from the offline
update key. Nothing on the nodes can replace that, because the removed machine has whatever they have. So every fix needs the offline secrets and a new directory for each node, which is a rotation.
`cluster remove` and `replace` name it. Making `cluster status` fail until then would protect nothing, and would break the health check between the rotation's own restarts.

**Test.** `TestKnownIssueRestoreRevokesNoMachineOfTheOldCluster`, `TestClusterOfRelease3GetsOwnKeysWithItsFirstRotation`.
