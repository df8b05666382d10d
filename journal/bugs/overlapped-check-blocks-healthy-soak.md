# An overlapped check blocked the soak of a healthy build

**Found by** an independent model's test of the second fix of other-reference-blocks-soak.

**How it showed.** Two healthy checks needed one device. One returned at once when it had a cached result, and otherwise took 7 s. The other collided with it, and its stage never ended.

**Cause.** Commit 3f78f370 overlapped a check after twice its shortest pass, and each collision restarted the soak. By reading, a collision could also reject an image whose soak began during its check.

**Fix.** That commit is reverted. The longest pass would be no better limit: until a check has ended, a slow one that holds a device looks like a hung one.

**Cost.** The hung check of a failing reference blocks another's soak again, so other-reference-blocks-soak is open in full.

**Test.** `TestSoakCheckDoesNotOverlapAnUnusuallySlowCheck`.
