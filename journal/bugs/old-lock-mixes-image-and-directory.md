# An earlier release's lock command activated an image without its files

**Found by.** An independent model's test.

**How it showed.** While a copy did not fit, `wisp lock` of release 3 or 4 activated the image, and that release's starts ran it beside the previous files.

**Cause.** Those releases know neither the condition of the copy nor the symlink.

**Fix.** While such an image waits, the state files select manual activation, which both releases obey. This release reads the real setting, and the directories, from the state or [its extension](old-lock-restores-former-candidate.md).
A stored activation check was rejected, because release 3 ignores it. So was undoing the change in the agent: it leaves an interval, and would undo an operator's `wisp activate`.

**Cost.** During that wait, the earlier command leaves the updates of all references to the agent. Its starts still use the active image, not the symlink. So they can mix versions from the change of that image
to the rename, which is long after its `wisp activate`, or its `wisp pull` without the agent.

**Test.** `TestLockOfAnEarlierReleaseActivatesNoImageWithoutItsFiles`, `TestKnownIssueActivateOfRelease4StartsAnImageWithoutItsFiles`.
