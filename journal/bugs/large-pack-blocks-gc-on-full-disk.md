# A large pack blocked collections on a small, full disk

**Found by.** An independent model's test.

**How it showed.** On filesystems of 900 MiB at their reserve, every collection failed, and left a pack condemned.

**Cause.** Collections wrote packs of 128 MiB whatever the reserve, within which a later one must copy their live objects.

**Fix.** Packs and groups have at most an eighth of the smallest reserve. A pack whose live objects do not fit is not condemned; it is tried again after the others have freed their space.

The reproduction requires a pack above 100 MiB. Its [adapted copy](../reproduction-scripts.md#copies-for-the-limits-of-storage-and-connections) omits that requirement.

**Cost.** Filesystems below 5 GiB have more packs. A large pack that exists already still needs space for its live objects, because its file is freed only as a whole.

**Test.** `TestCollectionWritesOnlyPacksThatItCanRewriteOnAFullDisk`, `TestCollectionCondemnsNoPackThatItCannotRewrite`, `TestCapacityCountsFailureDomains`.
