# A damaged layer recipe stopped backups and checks

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** After a restore without one small object, `backup create`, `fsck` and `gc` failed and named no version.

**Cause.** Listing the roots failed at an unreadable recipe.

**Fix.** The listing reports such a recipe and continues. A backup follows it in its own directory, which may still hold it. Its versions
are [named](damaged-blob-stops-collections.md). A collection applies retention and deletes dead records, but removes no pack while a live
recipe is unreadable, as with a manifest page.

**Cost.** One field of a snapshot.

**Test.** `TestTaggedImageWithLostLayerIsNamedUntilItIsPushedAgain`, `TestBackupKeepsLayerThatTheRegistryHasLost`.
