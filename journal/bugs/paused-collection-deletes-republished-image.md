# A paused collection deleted the OCI image of a republished version

**Found by** an independent tester (a model) of request histories.

**Symptom.** A collection paused after it had listed the OCI records of deleted `wisp push` versions. These were pushed again and given SBOMs. They then became 404 by digest, and the next collection deleted the SBOMs.

**Cause.** A native commit makes those records live without renewing them, so their conditional deletion succeeded.

**Fix.** A request for the tag [renews them](interrupted-collection-breaks-generated-index.md), and so do a request by digest and the push of a referrer. Records that no client has used since the commit may still be deleted, which leaves the version as if it were new.

**Cost.** A request by digest for a generated manifest reads as much as one by tag.

**Test.** `TestDelayedCollectionKeepsGeneratedIndexThatWasPushedAndRequestedAgain`.
