# An interrupted collection broke a generated index

**Found by** an independent tester (a model) of clients.

**Symptom.** A node was killed while it deleted the OCI records of deleted `wisp push` versions. Once these were pushed again, some indexes had a child that was 404 permanently, and `wisp fsck` succeeded.

**Cause.** Any subset of the records can remain, and the check of an existing export skipped links and the manifest's list of versions. A native commit renews no OCI record, so a delayed collection could also delete those of a version that had returned.

**Fix.** A request for the tag checks every record and link, and the export must be newer than the version's record. Otherwise it renews the records at one generation, as a push does,
or generates the image again. Ordering the deletions would not have been enough, because a collection skips records that have changed.
`wisp fsck` names each version with an absent OCI record, and each collection repairs the generated ones.

**Cost.** A request for such a tag reads its manifests and a few more records. The first one after a tag write rewrites four records for each platform, and two more.

**Test.** `TestGeneratedIndexSurvivesTheLossOfAnyRecord`, `TestCheckNamesAndCollectionRepairsIncompleteGeneratedIndex`, `TestDelayedCollectionKeepsGeneratedIndexThatWasPushedAndRequestedAgain`.
