# An attachment granted another repository's artifact

**Found by** an independent tester (a model) of clients.

**Symptom.** A limited token committed, through `push/commit`, an empty version with another repository's OCI manifest as its attachment, and could then download the blobs.

**Cause.** An artifact's version digest depends only on its manifest, a version grants the records that list it, and `push/commit` checked no blob of an attachment.

**Fix.** `push/commit` refuses attachments. A stored version whose attachment belongs to other files is not served to OCI clients, and `wisp fsck` names it.
A copy of an artifact that was already committed in this way equals one from `wisp tag set`, so only `wisp audit` can show it.

**Cost.** None: `wisp push` sends no attachment.

**Test.** `TestLimitedTokenCannotTellHiddenContentFromAbsentContent`, `TestCheckNamesIncompletePushedImage`.
