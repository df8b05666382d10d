# A useless base made nodes encode one build for every version in use

**Found by** a run with 20,000 sites on 60 versions, and a list of the bundles that five nodes encoded for its offers.

**How it showed.** Nothing was sent for 10 s after a push. The nodes encoded 125 to 146 bundles, of which they needed 6.

**Cause.** An incompressible new file got the unrelated file of the same name in each version as its base. A bundle's key includes the bases of all its files, and this file shared one with all changed code.
Busy nodes also took each other for slow ones, disagreed about the owners of jobs, and computed some two or three times.

**Fix.** Such a file gets no base, and only a link that never transfers quickly counts as slow. [The journal](../pushed-build.md) has the measurements.

**Cost.** A plan reads such a file, of at most 2 MiB, and its base once more on each node. A link that becomes slow gets jobs for 10 s longer.

**Test.** `TestUnrelatedFileOfTheSameNameDoesNotDistinguishBundles`, `TestFileOfTheSameNameRemainsTheBaseIfItMaySaveBytes`, `TestBusyNodeHasNoSlowLink`, `TestJobThatReachesANodeRepeatedlyIsComputedOnce`.
