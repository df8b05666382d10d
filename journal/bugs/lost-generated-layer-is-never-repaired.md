# A push did not repair a generated layer

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After the loss of one object of a generated layer, pushing the version again succeeded, but OCI pulls stayed truncated.

**Cause.** An export counted as complete if its records existed, and `wisp push` writes none of its objects.

**Fix.** The renewal that follows each push also checks the objects, and generates the image again if one is lost. A collection does the same without a push.

**Cost.** The first OCI request after a tag write looks up each file of the image.

**Test.** `TestNativePushRepairsLostContentOfGeneratedImage`.
