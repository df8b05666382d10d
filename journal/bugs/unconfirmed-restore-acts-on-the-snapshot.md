# An unconfirmed restore acted on its snapshot

**Found by.** Independent models' tests, four times.

**How it showed.** Before `wisp backup confirm`, a scheduled collection deleted the version that a robot ran, a robot lost its activation window and restarted,
and plans for old tags filled the disk. The confirmation released a stage a moment before it was paused.

**Cause.** The hold was a rule of the router and of tag watches. Whatever the registry does by itself passes neither.

**Fix.** `BackupStore.CheckConfirmed` is the one test. It sits in the function that each kind of decision passes: `CollectGarbage`, `SignPolicy` and `IssuePermit`,
`authorizeStagePlan`, the loop of precomputations, and the webhooks' senders. The first scheduler after a loss of writes restarts the interval, so robots have that long to report.

A restored stage is paused during the hold, and at the latest by the first dry run. Pausing it in the confirmation's transaction was rejected: the review would have to
predict the paused state, and a transaction has room for few tags. Refusing all background commits in the restore's fence was rejected too: reports, returned revocations
and replication must continue, and signing is no commit. Pins still expire, because their duration counts uptime, which has really passed, and the review shows the result.

**Cost.** No `wisp gc` before the confirmation, and webhooks get their events only then. A robot that needs a restart slot waits, as without an uplink.
A release that is pushed during the hold is planned when the first site asks. One quorum read for each tag update and each signed policy.

**Test.** `TestNoCollectionRunsUntilAnIntervalAfterTheConfirmationOfARestore`, `TestUnconfirmedRestoreSignsNoPolicyAndNoPermit`, `TestRestoredStagesArePausedBeforeTheReview`.
