# A collection blocked releases

**Found by** an independent tester (a model) of clients.

**Symptom.** While a pack of a member was condemned, `wisp release create` reported an intact file as missing. After an interrupted collection that lasted until the next one.

**Cause.** The commit asks the client to upload objects of condemned packs, and the client of a release has no files.

**Fix.** The commit of a release copies them to a live pack, as the planner does for its bases.

**Cost.** Those files may be copied twice, by the commit and by the collection.

**Test.** `TestReleaseCopiesItsFilesOutOfCondemnedPacks`.
