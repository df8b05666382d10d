# A member's tag outlived its release

**Found by** an independent tester (a model), testing robots.

**Symptom.** Release 2 added a member and was rolled back. That member's Docker tag still started release 2.

**Cause.** A tag was removed only once its name had no ready, active or fallback image.

**Fix.** Moving a reference's tags, which precedes the hook, also removes those without an active image. Names are recorded before they can get a tag.

**Cost.** None.

**Test.** `TestRollbackRemovesTheTagOfAnAddedMemberBeforeTheHook`.
