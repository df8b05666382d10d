# Layers filled the disk beside an agent without root

**Found by.** An independent model's test.

**How it showed.** After 15 builds, `trees/` had 64 MB beside a store of 12 MB, and updates stalled.

**Cause.** Each first start wrote layers, and only an agent with root removed them.

**Fix.** A start that writes layers also removes the unused ones, after it has locked the base that it reuses.

**Cost.** A few deletions during such a start.

**Test.** `TestStartsRemoveTheLayersOfCollectedImages`.
