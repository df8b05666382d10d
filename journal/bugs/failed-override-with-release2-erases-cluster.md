# A failed override with a node of release 2 takes effect later

**Found by** a developer (a model), as the remainder of [another fix](outside-node-completes-failed-override.md).

**How it showed.** By reading: a node of release 2 installs a forced log at once, and establishes it with any nodes that join later. That erases what they have acknowledged since the command failed.

**Cause.** Its override never ends, and it keeps no previous log.

**Fix.** `force-quorum` is refused, before any node changes, if it would include a node of release 1 or 2. Upgrading that node needs no quorum.

A command that is run for a node of release 2 is executed by that node. Its report is then the same as after an override that succeeded, but its database is not:
both earlier releases raise the counter floor before the command returns. An override whose floor is absent, or equals that of the earlier epoch, has therefore failed.

- A node outside the override does not install such a log unless its generation is established. It names the node to upgrade.
- An upgraded node does not announce the epoch of such a log, and joins the serving nodes. It keeps the log in `etcd/replaced/`.
- In a recovery it hands the log over to the newest earlier one, if that has all its revisions. Otherwise it waits for `force-quorum`.
  The first version only withheld the log, and the lineage model lost a write when a disk was rolled back between the two fences.
  Reports had also dropped the position of a handed-over log whose lineage was not saved yet.
- Release 2 reports no floor, so a recovery waits until a node of the earlier epoch is upgraded. At first the floor of a restore counted as raised, and
  an independent tester (a model) lost a push (upgraded-failed-override-erases-restored-cluster, `TestReportsOfRelease2DoNotConfirmAnOverride`).

Still open: release 2 cannot cancel an override, and establishes it with its own nodes or with other nodes of release 2. That needs no step of a node outside it,
and both epochs then have acknowledged writes, so no rule of this release can keep both.

**Cost.** That upgrade, and one field in a node's report. An override of release 2 fails if an upgraded node of it restarts meanwhile.

**Test.** `TestOverrideWithANodeOfAnEarlierReleaseIsRefused`, `TestFailedOverrideOfRelease2ReplacesNothing`, the other tests of `inferred_epoch_test.go`, and a scenario of the lineage model.
`TestKnownIssueAbandonedOverrideOfRelease2FormsItsQuorum` shows the remainder. Failed and finished overrides were also run with the binary of release 2.

**Closed.** Nodes of release 1 and 2 now [count as unreachable](../removals.md), which `TestAbandonedOverrideOfRelease2ReplacesNoMetadata` checks. That page has what remains in their stored data.
