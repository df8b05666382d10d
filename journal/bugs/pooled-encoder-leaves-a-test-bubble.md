# A pooled encoder left a test's bubble

**Found by** CI: the tests of `internal/recipe` once ended with `receive on synctest channel from outside bubble`.

**Cause.** `TestApplyDecodesLaterBundlesWhileEarlierOnesAreNotReady` encoded its bundles inside `synctest.Test`. A zstd encoder has a channel, and returns to a pool, from which another test took it.

**Fix.** The test encodes before it enters the bubble. The product is unchanged.
