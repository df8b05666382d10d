# Five passing candidates displaced the image to return to

**Found by** an independent tester (a model), testing one robot.

**Symptom.** A robot ran v1 because v2 had failed. After five candidates and `wisp rollout rollback`, it stayed on the failing v2 although it held v1.

**Cause.** The store remembered five passes, and one rollback can withdraw eight versions.

**Fix.** It also remembers the pass of every older image that is complete in the store.

**Cost.** One entry in `state.json` for each such image.

**Test.** `TestPassIsRememberedWhileItsImageIsStored`.
