# An earlier release's command started an image without its files

**Found by.** An independent model's test.

**How it showed.** While a copy did not fit, `wisp lock` or `wisp activate` of release 3 or 4 activated the image, and that release's starts ran it beside the previous files.

**Cause.** Those releases know neither the condition of the copy nor the symlink. They are the installed command after a self-update, so only the state files can influence them.

**Partial fix.** On a robot with a directory, the state files select manual activation, which both releases obey. This release reads the real setting, and the directories,
from the state or [its extension](old-lock-restores-former-candidate.md).

**Failed fix.** Commits c4cb364e and c2d29586 replaced the pointer in the state files by a substitute that had only the directory's image, and none around the rename. That ended the mixing,
but the state files are also all that an earlier agent has after a downgrade, and an earlier command's writes to the substitute were ambiguous. A test found four bugs:
crash-before-rename-stops-old-starts, pending-rollback-is-lost (two) and downgrade-fails-healthy-fallback. The first is inherent: the state and the symlink are two writes, so
between them an earlier command either refuses or mixes. The substitute is removed. Robots that start nothing, or stay on a failed build, are worse than a mix that ends with the rename.

| Rejected option | Reason |
|---|---|
| A stored activation check | Release 3 ignores it |
| Undo the change in the agent | It leaves an interval, and undoes an operator's command |
| Store the waiting image as withdrawn or damaged | A robot with manual activation could never activate it |
| A new format version | The installed command would start nothing, and a failed self-update could not return |

**Still open.** An earlier command starts the active image, not the symlink's. So it mixes versions from the change of that image to the rename. That is long after its
`wisp activate`, after a rollback by its `wisp lock`, after its `wisp pull` of a first image without the agent, and after a crash. Upgrading the installed package ends it.

This entry once argued that no state could prevent that `wisp pull` without also preventing starts. That was wrong: a test showed that release 4 refuses the pull of one repository for a
stored publisher key, still starts the held image, and that its agent removes the key. It is not used: it does not cover `wisp activate` or release 3, and it would again store a false state,
here in the signature policy, and block the pull of a fix.

**Cost.** On a robot with a directory, the earlier command leaves the automatic activations of all references to the agent.

**Test.** `TestLockOfAnEarlierReleaseActivatesNoImageWithoutItsFiles`, `TestPullOfRelease4WithoutAnAgentActivatesNoImageWithoutItsFiles`, `TestKnownIssueEarlierReleaseStartsAnImageWithoutItsFiles`.
