# A removed machine could revoke tokens at any time

**Found by.** An independent model's review of the documented limits.

**How it showed.** In a cluster that had ever lost writes, a list that a removed node signed revoked a push token, if any enrolled robot of the site presented it.

**Cause.** Such lists must count, because a forced quorum loses exactly the writes of the nodes that are then replaced. But nothing ended that exception.

**Fix.** It applies once to each robot: at its first renewal after the loss, and only if it enrolled before. An honest robot returns all its lists then.
Accepting them only during the hold was rejected: a forced quorum has no hold, and a site can be off for weeks.

**What no fix can cover.** A robot from before the loss that has had no contact since holds a list with that machine's signature. A thief of both keys can produce the same bytes,
and the cluster has lost the writes with which it could compare them. Refusing the list would leave revoked tokens valid. Revoking that robot, or a rotation, ends it.

An independent check found two parts that a fix could still cover: lists of a node whose removal preceded the loss and survived it could be refused, and returned withdrawals have no such limit.

**Cost.** One small write for each robot after each loss. A robot that renewed under release 4 can use the exception once more.

**Test.** `TestOnlyAnEnrolledRobotReturnsTheListOfARemovedNode`. Its robots now enroll before the loss, and it has two more refusals.
