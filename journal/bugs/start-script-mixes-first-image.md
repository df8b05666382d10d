# A version name starts a first image beside another release's files

**Found by** an independent model's test of the fix of wiped-robot-mixes-image-and-directory. Release 4 has it too.

**How it showed.** After a wipe, the next release's files did not fit. The manual's script started that release by its `wisp-versions` name beside the old files.

**Cause.** `wisp verify --before-start` skipped a reference whose starts are refused, and version names exist from the import on.

**Fix.** The start check fails in that state, which stops a unit that runs it.

**Still open.** The version name remains. Omitting it from `MemberView.ListPointers` was tried and changed nothing for Docker and podman: the importer's tags.go
and the snapshotter's target.go also derive version names.

**Test.** `TestFirstImageWithoutItsFilesFailsTheStartCheckAndHidesNoWait` covers the start check.
