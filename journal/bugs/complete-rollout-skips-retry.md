# `rollout start --percent 100` did not retry a failed version

**Found by.** An independent tester (a model), in the part "rollouts".

**How it showed.** The tester read it in the code, and a test reproduced it. Robots on which the tag's version had failed tried it again after a
push, but not after this command.

**Cause.** The command selects no sites, and only a push or `tag set` counted as a release to all.

**Fix.** It counts as one too.

**Cost.** None.

**Test.** `TestOnlyAReleaseToItsSiteMakesARobotRetry`.
