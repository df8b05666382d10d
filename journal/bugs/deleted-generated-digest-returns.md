# A deleted generated manifest returned

**Found by** an independent tester (a model).

**Symptom.** After a `DELETE` of a generated manifest, a request for another tag made the digest pullable again.

**Cause.** Versions that differ only in their layers or history generate the same manifest, and the deletion knew only those that had been requested.

**Fix.** The deletion first generates the images of the repository's versions that have the same file trees, so it deletes every tag of that manifest, or none.

**Cost.** Deleting a generated manifest reads one page for each platform of each `wisp push` version in the repository.

**Test.** `TestDeletedGeneratedManifestDoesNotReturnThroughAnEqualVersion`.
