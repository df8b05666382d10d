# A refused manifest DELETE removed tags

**Found by** an independent tester (a model) of clients.

**Symptom.** A push token deleted a manifest that an admin had also tagged. It got 403, but its own tags, which robots followed, were gone.

**Cause.** Tags, and the versions of one manifest, were checked and deleted one at a time.

**Fix.** All owners and rollouts are checked first, and one transaction deletes the tags and versions. It is conditional on the manifest's record, which the push of an index rewrites.
A transaction has at most 120 writes, so more than 60 tags and versions take several, each after a complete check. If a concurrent write then stops the deletion, the answer is 503 with the count, never a refusal.

**Cost.** None.

**Test.** `TestRefusedManifestDeletionChangesNothing`, `TestRefusedDeletionOfGeneratedManifestKeepsAllItsVersions`.
