# A restore let revoked tokens read and write

**Found by.** An independent tester (a model), in the part "known".

**How it showed.** 65 push tokens were revoked after the snapshot. All moved tags until a robot reported, and one did so afterwards.

**Cause.** The restore enabled every token, and robots held only the 64 latest revocations.

**Fix.** Restored push, admin and site tokens are refused until `wisp token confirm`. No automatic fix exists, because no reachable machine
need have the revocation. Robots hold 1,024 revocations; an unbounded list would not fit the limit of a request without a token. Suspension
could have locked the operator out of a cluster with its old configuration. So a restore refuses an admin token that the backup revokes, and
a revocation of the only usable admin token takes effect when another is confirmed. The first fix suspended only writes, so a revoked token could still read every image.

**Cost.** One more step after a restore, until which CI can neither push nor pull, and new robots wait. 9 bytes for each revoked token when a site receives
the list.

**Test.** `TestTokenThatIsRevokedAfterTheSnapshotCannotRead`, `TestRestoredTokensAreRefusedUntilTheyAreConfirmed`, `TestRestoredSiteTokenEnrollsNoRobotUntilItIsConfirmed`,
`TestRevocationListHasEveryRevokedToken`.

**Closed later.** A pull token or robot that was revoked after the snapshot could read until a robot reported that. Both now wait for
[`wisp backup confirm`](../restore-hold.md) (`TestPullTokenThatIsRevokedAfterTheSnapshotCannotRead`, `TestRobotThatIsRevokedAfterTheSnapshotCannotRead`).
The admin token in the configuration of the restoring cluster is not suspended, because an empty cluster has no other.
