# A robot of release 2 with newer keys ended the wait that protected it

**Found by** an independent tester (a model), who tested the fixes to key changes.

**Symptom.** After a restore with outdated keys, `keys rotate` succeeded once that robot had connected. It then got no further release.

**Cause.** Any report ended [the wait](restore-forks-trust-chain.md), and such a robot cannot [prove its keys](false-report-blocks-rotation.md).

**Fix.** After a restore or forced quorum, a robot that reports unproven key changes to a running node is still awaited.

**Cost.** One field of a node's status. In such a cluster, a false report makes key changes need `--accept-outdated-keys` until that robot is removed or revoked.

**Open** (node-restart-forgets-unproven-keys, found by another such tester). A node keeps these reports only in memory, so after its restart the rotation succeeds until the robot
connects again. Storing the report was not attempted.

**Test.** `TestUnprovenTrustNumberBlocksARotationAfterARestore`, `TestKnownIssueNodeRestartForgetsAnUnprovenTrustNumber`.

**Closed.** The report is [now stored](unproven-keys-are-forgotten.md).
