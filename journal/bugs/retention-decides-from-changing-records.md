# Retention deleted versions for reasons that no longer held

**Found by** an independent model's tests.

**How it showed.** With `--keep-last 1`, an OCI client deleted a tagged manifest during a collection, and 4 of 150 repositories lost their only
other version. And while a collecting node paused for 3 s, clients pushed the subject of an expired signature and an index of an
expired image. Both dependents were deleted after those pushes were acknowledged.

**Cause.** Retention listed versions, tags and OCI records at three revisions, so a version that was deleted with its tag looked untagged.
A deletion compared only the version's own record and the policies.

**Fix.** All three are read at one revision. A deletion also compares the newer versions that fill `--keep-last`, the manifests that would
retain the version, and the leases. An index protects its children from the moment that its record names the links, which a push writes later.
A conflict skips one transaction, and the collection decides again, up to four times, with smaller ones.

Rejected: comparing whole tables, which never succeeds on a busy registry; and a change counter for each repository, which nodes of
earlier releases would not write. A `--keep-last` above 64 exceeds etcd's 128 comparisons, so those versions are read again
just before the commit, which then requires an unchanged repository.

**Limits.** If the leases change during two successive attempts, the third has just read them, but does not compare them. A newer
version that comes into use during the collection still counts, and stays.

**Cost.** A transaction deletes 111 versions less the `--keep-last`, and half as many of an OCI client, instead of 119. Each reads all leases.
A version whose records change in all four rounds stays until the next collection.

**Test.** `TestRetentionKeepsVersionThatMovesIntoKeepLast`, `TestRetentionKeepsVersionWhoseDownloadStartsDuringCollection`,
`TestRetentionKeepsVersionThatBecomesADependentDuringCollection` and `TestVersionThatKeepsChangingDelaysNoOther`.
