# An earlier release's command started an image without its files

**Found by.** An independent model's test.

**How it showed.** While a copy did not fit, `wisp lock` or `wisp activate` of release 3 or 4 activated the image, and that release's starts ran it beside the previous files.

**Cause.** Those releases know neither the condition of the copy nor the symlink. They are the installed command after a self-update, so only the state files can influence them.

**Fix.** On a robot with a directory, the state files select manual activation, which both releases obey. While the ready or active image is not the directory's, they show only the
directory's image, and no image from the start of the hook's step until the rename is recorded. This release reads the real pointer from the state or [its extension](old-lock-restores-former-candidate.md).
An earlier `wisp activate` changes the substitute's sequence, which this release takes as the request. The hidden versions are stored as retained: the first version omitted that, and an earlier command collected them on a full disk.

| Rejected option | Reason |
|---|---|
| Only manual activation (the first fix) | `wisp activate`, a rollback by `wisp lock`, and the time until the rename still mixed versions |
| A stored activation check | Release 3 ignores it |
| Undo the change in the agent | It leaves an interval, and undoes an operator's command |
| Store the waiting image as withdrawn or damaged | A robot with manual activation could never activate it |
| A new format version | The installed command would start nothing, and a failed self-update could not return |

**Still open.** Without the agent, that command's own `wisp pull` replaces the substitute, and its `wisp activate` then needs nothing from this release; a first image needs no activation.
It accepts or refuses the store as a whole, so a state that prevented this would also prevent its starts, and the return to its agent.

**Cost.** Each change of a hidden pointer also writes the extension, and the rename one more state. The earlier command leaves the automatic activations of all references to the agent.
Its `wisp status` shows the directory's image as the ready one, with the failure of a later one, but no wait. A crash just before the rename makes it refuse starts until the step is repeated.
An earlier agent that takes over pulls a hidden image again, from the stored files.

**Test.** datadirectory/earlier_releases_test.go, `TestInstalledCommandOfRelease4ActivatesThroughTheAgent`, `TestAgentOfRelease4TakesOverAHiddenImage`,
`TestKnownIssuePullAndActivateOfRelease4WithoutAnAgentStartAnImageWithoutItsFiles`.
