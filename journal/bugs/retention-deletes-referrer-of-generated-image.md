# Retention deleted the referrer of a generated manifest

**Found by.** An independent tester (a model), in the part "leads".

**How it showed.** An SBOM named a `wisp push` version by its manifest digest from another registry. A collection deleted it, although the
version was tagged.

**Cause.** That manifest has no record until the first OCI request for the version.

**Fix.** A referrer with an unknown subject stays while its repository has a version without a manifest. When a subject is deleted, its
links record that, so that ordinary referrers still expire. Generating the manifests in the collection would read every file of every
version.

**Cost.** A referrer whose subject never existed stays while its repository has such a version. One field.

**Test.** `TestReferrerStaysUntilItsGeneratedSubjectIsDeleted`.
