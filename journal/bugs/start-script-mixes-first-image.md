# A version name starts a first image beside another release's files

**Found by** an independent model's test of the fix of wiped-robot-mixes-image-and-directory. Release 4 has it too.

**How it showed.** After a wipe, the next release's files did not fit. The manual's script started that release by its `wisp-versions` name beside the old files.

**Cause.** `wisp verify --before-start` skipped a reference whose starts are refused, and version names existed from the import on.

**Failed fix.** Omitting the names from `MemberView.ListPointers` alone changed nothing for Docker and podman: the importer adds them before the image is ready, and the
snapshotter derives one for the fallback.

**Fix.** The start check fails in that state, and the reference has no version names: `ListPointers` omits them, the other two sources ask `MemberView.LacksFiles`, and the
importer removes existing ones before its imports. The registration that follows the symlink's rename adds them.

**Cost.** `on_ready` cannot start a first release in an engine. After a crash between the rename and the registration, the names are absent until the agent or `--before-start` runs.
For a second reference to the same release, see second-reference-mixes-first-release.

**Test.** `TestFirstReleaseHasNoVersionNamesBeforeItsFiles`, `TestReleaseLosesItsVersionNamesWithItsFiles`, `TestFirstImageWithoutItsFilesFailsTheStartCheckAndHidesNoWait`.
