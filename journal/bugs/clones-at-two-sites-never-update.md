# Clones at two sites enrolled without end

**Found by** an independent tester (a model), whose part was rollouts.

**Symptom.** Two copies of a disk with a common MAC address took one entry from each other once a second, and neither updated.

**Cause.** Each took its own enrollment for a move, and answered the refusal of its token with another enrollment of the same key.

**Fix.** A renewal tells the robot that its key is enrolled elsewhere. If its process has enrolled or renewed before, only another robot can have done that, so it takes a new key. A certificate overrides a later enrollment only once for each restore.

**Cost.** An original without a valid site token stays unlisted until it gets one, and `wisp status` says why. The registry cannot tell it from a moved robot, which must not regain its former site without a token.

**Test.** `TestCloneAtAnotherSiteGetsItsOwnKey`.
