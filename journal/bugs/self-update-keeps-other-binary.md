# The wrong agent binary counted as active

**Found by** an independent tester (a model), whose part was rollouts.

**Symptom.** After `self_update` was changed and changed back, or after the launcher fell back to the installed binary, the robot kept that binary and was up to date.

**Cause.** The running binary was compared with the image only in a step, and a healthy image has none.

**Fix.** Each start compares them, and makes the steps due again if they differ. A confirmed binary that the launcher has given up is tested again after a minute. Likewise, the hook runs for a reference that replaces another in `--follow`.

**Cost.** Each start hashes the running binary.

**Test.** `TestAgentRunsTheBinaryOfItsReference`, `TestHookRunsForAReferenceThatIsFollowedAgain`.
