# A rollback tagged a deleted version

Found by an independent tester (a model), in the part "rollouts".

**How it showed.** A push ended a staged rollout, another followed, and the former candidate was deleted. `rollout rollback`
exited 0. Pulls failed, `fsck` passed, and a collection deleted the files.

**Cause.** A push kept the ended candidate's content in the tag's record. The rollback found it there, and so neither checked nor
rewrote the version's record, which is what excludes a deletion.

**Fix.** Pushes, moves and rollout changes share `prepareTagChange`. It takes content only from versions that the tag names at
present, or from the one whose record the transaction rewrites. A source tag without a version record is refused. Tags that are
already broken can be moved or pushed again, and `fsck` names them.

**Cost.** None.

**Test.** `TestEveryWayOfNamingAVersionExcludesItsDeletion` and `TestTagWithoutVersionRecordIsReportedAndMovable`.
