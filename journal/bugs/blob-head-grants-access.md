# A HEAD request granted access

**Found by** an independent tester (a model) of clients.

**Symptom.** An admin sent `HEAD` for a layer of `other/app` under the name `acme/app`. Every token of `acme/*` could download it from then on, also after a `DELETE`.

**Cause.** Every pin added the request's repository to the blob's grants, also that of a refused manifest, and nothing removed a grant.

**Fix.** Only an upload, a mount or a committed manifest adds a repository. A `HEAD` renews only the grant of a repository that already has the content, because a token with two patterns
could otherwise do what the admin did. A `DELETE` removes the grant. A collection removes grants that are a day old and that no version of the repository uses,
which also withdraws those that the bug left.

Three ways to fail another repository's push are closed too. A token's mounts displace only its own grants. A blob's `DELETE` releases only [its repository's pin](manifest-delete-releases-foreign-pin.md). The first pusher cannot
choose the media type of a manifest without `mediaType`, because only the OCI formats may omit it, and content is valid in at most one of those.

**Cost.** Each collection lists the OCI records once more. One new field, which older nodes ignore.

**Test.** `TestLimitedTokenCannotTellHiddenContentFromAbsentContent`, `TestMountWithoutManifestEndsWithDeletionOrAfterADay`, `TestLimitedTokenCannotFailThePushOfAnotherRepository`.
