# A collection failed the first OCI pull of a version

**Found by** an independent tester (a model) of request histories.

**Symptom.** The first request for a `wisp push` tag got 500, "object not found", during a collection.

**Cause.** The export skipped recipe pages that the cluster already had, although they were garbage that nothing held.

**Fix.** An export writes every object except the version's own files. Repeating the export instead would read every file again, and could fail again.

**Cost.** Recipe pages and tar headers that two generated images share are written twice.

**Test.** `TestGeneratedImageUsesNoGarbage`.
