# A failed override with a node of release 2 takes effect later

**Found by** a developer (a model), as the remainder of [another fix](outside-node-completes-failed-override.md).

**How it showed.** By reading: a node of release 2 installs a forced log at once, and establishes it with any nodes that join later. That erases what they have acknowledged since the command failed.

**Cause.** Its override never ends, and it keeps no previous log.

**Fix.** `force-quorum` is refused, before any node changes, if it would include a node of release 1 or 2. Upgrading that node needs no quorum.

Still open: a command that is run for a node of release 2, which executes it. Its log and its reports are then the same as after an override that succeeded, which must win.
Our nodes could refuse their part. But that node keeps its override until it restarts, so every such command would fail and stay pending, where nearly all succeed today.

**Cost.** That upgrade.

**Test.** `TestOverrideWithANodeOfAnEarlierReleaseIsRefused`, `TestKnownIssueFailedOverrideOfRelease2ReplacesNothing`. The refusal was also run with the binary of release 2.
