# Without spare keys, a lost node could not be replaced

**Found by.** An independent model's review.

**How it showed.** After 21 added or replaced nodes and a forced quorum, `wisp cluster replace` was refused while any robot was off.

**Cause.** New spare keys are a key change, which waits for robots that may have a later one. Only `wisp keys` had the flag with which the operator states that the directory is current.

**Fix.** Every command that takes the cluster's directory has that flag, and the refusal names it. The default still waits, because a contradicting change ends a robot's releases.

**Cost.** None.

**Test.** `TestReplacementBeyondTheSpareKeysCanOverrideAnAbsentRobot`.
