# Concurrent collections reported damaged packs

**Found by.** An independent tester (a model), in the part "leads".

**How it showed.** `wisp gc` printed "Damaged packs kept", although `fsck` passed.

**Cause.** Another collection had removed the pack, with marked objects of a version that was deleted since.

**Fix.** Only packs that are still in the catalog count as damaged.

**Cost.** None.

**Test.** `TestSchedulesKeepEveryCommittedObject` checks the count. Without the fix it failed at seed 85.
