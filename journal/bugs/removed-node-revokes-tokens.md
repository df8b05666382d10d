# A removed machine could revoke tokens and withdraw versions

**Found by.** An independent model's review of the documented limits. A second one found two gaps in the first fix.

**How it showed.** In a cluster that had ever lost writes, a list that a removed node signed revoked a push token, if any enrolled robot of the site presented it.
After the first fix, that still worked once for a node whose removal had survived the loss, and any robot could return that node's withdrawals at any time.

**Cause.** Such lists and records must count, because a forced quorum loses exactly the writes of the nodes that are then replaced. But the exception had no bounds.

**Fix.** It has two.

- **Which nodes.** A loss removes only the latest writes. If a revocation survives it, so does everything that the node has signed as a member. Each forced quorum and restore marks the surviving
  revocations with the previous counter floor. A marked key counts only for a robot that has been off since an earlier loss. A revocation that a restore takes from a later snapshot is not marked.
- **When.** Only at a robot's first renewal after the loss, and only if it enrolled before. That renewal has all its lists, and the digests of its records with withdrawals, which follow in further requests.

| Rejected | Why |
|---|---|
| Accepting them only during the hold | A forced quorum has no hold, and a site can be off for weeks |
| Storing the counter floor with each revocation | Those of release 4 lack it. And if all disks are rolled back, the floor rises only when a robot reveals that, which can be after a removal |
| The records themselves in the first renewal | The robot does not yet know of the loss, so every renewal would carry them |
| Ending the exception when the robot says so | A thief never says so |

**What no fix can cover.** A node is removed after a loss, and a robot from before the loss has had no contact since. The robot may hold a list or a record with that machine's signature. A thief of both keys can produce the same bytes,
and the cluster has lost the writes with which it could compare them. Refusing them would leave revoked tokens valid, and let robots return to withdrawn versions. The thief gains no access and releases nothing.
Revoking that robot, or a rotation, ends it.

**Cost.** One small write for each robot after each loss, which backups include. A renewal has 17 bytes for each record with withdrawals. A robot that renewed under release 4 can use the exception once more.

**Test.** `TestRobotReturnsOnlyWhatARemovedNodeCanHaveLost`, `TestRevocationFromALaterSnapshotHasNotSurvivedTheRestore`, and `TestOnlyAnEnrolledRobotReturnsTheListOfARemovedNode`, whose node is now removed after the loss.
`TestKnownIssueRobotWithoutContactReturnsAForgedList` shows the limit.
