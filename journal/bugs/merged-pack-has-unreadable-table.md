# A merged pack could have a table that no node reads

**Found by** an independent model, by reading.

**How it showed.** Only in the test: merging the chunk lists of three sparse files of 0.7 TiB wrote a table above the 64 MiB of one read. A collection would then have deleted the readable sources.

**Cause.** `writeCopy` limited a pack's size and entry count, but not its table.

**Fix.** It ends a pack before the table exceeds that limit, and `uploadPack`, which every new pack passes, refuses a larger table.

**Cost.** None.

**Test.** `TestMergeWritesNoTableThatANodeCannotRead`.
