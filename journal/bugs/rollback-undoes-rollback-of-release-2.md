# A rollback released the version that a node of release 2 had withdrawn

**Found by** an independent tester (a model), in the part "cluster", in a recorded history of a rolling upgrade.

**How it showed.** An upgraded node set a tag to an earlier version. A node of release 2 moved it twice more and rolled the last move back. The next rollback returned to that move's version.

**Cause.** Release 2 ignores the mark of an explicit move, so the two releases derive different lists of versions from such a history. The rollback's target was only in release 2's list, and therefore counted as a new move.

**Fix.** `replayMoves` also keeps release 2's list. An unmarked move to its previous version withdraws the replaced one, so the next rollback is refused and names `wisp tag set`.

**Cost.** A `tag set` of release 2 to that same version looks equal, and leads to the same refusal.

**Later.** [The conversion](../tag-log.md) reads every unmarked return as a rollback, so one list suffices.

**Test.** `TestRollbackDoesNotUndoARollbackOfRelease2`, which is reduced from that history.
