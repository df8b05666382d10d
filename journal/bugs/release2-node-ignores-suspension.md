# A revoked token wrote after a restore onto nodes of two releases

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** One of three nodes ran release 2. The restore said that the snapshot's tokens could only read, but one that was revoked
after the snapshot moved a tag through that node. If that node answered the restore, no token was suspended.

**Cause.** Release 2 neither sets nor checks a suspension, and a restore required only the snapshot's format version.

**Fix.** An upgraded node refuses a restore until all nodes are upgraded. The command checks the nodes too, and asks each directly if the
answering one is too old to report their releases. A cluster without any upgraded node still accepts a restore, because that is the only
way back to an earlier release. The command then says that the tokens can write.

**Cost.** An upgrade must be finished before a restore.

**Test.** `TestEveryNodeOfMixedClusterRefusesRestore`, `TestRestoreRefusesNodeThatIgnoresSuspensions`.

**Closed.** Release 2 [no longer runs beside the current release](../removals.md). The code and tests for that are removed.
