# A revocation by name ended with the next loss of writes

**Found by.** An independent tester (a model), in the part "rollouts".

**How it showed.** After a restore, `robot revoke` succeeded for a robot whose latest key the snapshot lacked. After a later `force-quorum`, the
robot registered and downloaded a release.

**Cause.** The record of [restore-prevents-robot-revocation](restore-prevents-robot-revocation.md) applied only at its own counter floor, because
nothing distinguished the robot's certificate from that of a replacement.

**Fix.** The version in a certificate is at least the counter floor of its enrollment, and the record permanently covers lower versions. A restore
takes these records from all snapshots and from the robots' lists.

**Cost.** A replacement that a node of release 2 enrolled, and whose enrollment is lost too, must enroll with a new key.

**Test.** `TestNameRevocationOutlastsLaterLossAndExcludesNoReplacement`, `TestRestoreOfOlderSnapshotKeepsRevokedNames`.
