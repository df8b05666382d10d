# Commands of release 3 ignored the policy, a pin and signatures

**Found by.** An independent model's test.

**How it showed.** After a self-update, the installed `wisp lock` activated an update outside the window, and `wisp pull` ignored the robot's pin. Their writes deleted the policy and later signatures.

**Cause.** Release 3 activates any ready image, and drops the fields that it does not know.

**Fix.** `state-extension.json` has a copy of those fields, and the state files select manual activation while one of them guards an activation. A version that release 3 has pulled in place of the robot's own stops being the ready one.
Both apply only while an entry of `checked_references` shows that the latest agent was of this release: an agent of release 4 may have cleared those fields, and would obey the manual activation.

**Cost.** Every agent has that file, and under a policy writes it about five times for each restart. On such robots, an earlier `wisp pull` without the agent no longer activates. If a pin is set while the agent is stopped, `wisp pull` of release 3 cannot know it, and activates the tag's version until the agent starts.

**Test.** `TestLockOfRelease3ActivatesNothingOutsideTheWindow`, `TestPullOfRelease3KeepsThePinOfItsRobot`, and the tests in `state_extension_test.go`. The one of signatures had imitated release 3 with a current write, and now runs that release.
