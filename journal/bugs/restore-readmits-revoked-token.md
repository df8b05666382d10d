# A restore let revoked tokens write

**Found by.** An independent tester (a model), in the part "known".

**How it showed.** 65 push tokens were revoked after the snapshot. All moved tags until a robot reported, and one did so afterwards.

**Cause.** The restore enabled every token, and robots held only the 64 latest revocations.

**Fix.** Restored push, admin and site tokens only read until `wisp token confirm`. No automatic fix exists, because no reachable machine
need have the revocation. Robots hold 1,024 revocations; an unbounded list would not fit the limit of a request without a token. Suspension
could have locked the operator out of a cluster with its old configuration. So a restore refuses an admin token that the backup revokes, and
a revocation of the only usable admin token takes effect when another is confirmed.

**Cost.** One more step after a restore, until which CI cannot push and new robots wait. 9 bytes for each revoked token when a site receives
the list.

**Test.** `TestRestoredTokensOnlyReadUntilTheyAreConfirmed`, `TestRestoredSiteTokenEnrollsNoRobotUntilItIsConfirmed`,
`TestRevocationListHasEveryRevokedToken`.

**Still open.** Such a token can read until a robot reports (`TestKnownIssueTokenThatIsRevokedAfterTheSnapshotCanRead`). The backup is the same
whether or not the token was revoked later, so a restored registry must treat revoked and valid tokens alike. The only fix is to refuse the reads
of all restored tokens until they are confirmed, which stops every pull client and monitor meanwhile.
Commit 44da6c2 did so, and closed the case for all tokens but those of robots, which must register again unaided. It was reverted, because a snapshot's tokens are promised to be valid once the
restore has finished: `TestReleasedBackupIsRestored` and the reproduction of [another bug](unfinished-restore-accepts-tokens.md) read with them. Commit 2e38956 refused only
push, admin and site tokens. Both checks passed with it, but it broke the same promise for those tokens, and was reverted too.
