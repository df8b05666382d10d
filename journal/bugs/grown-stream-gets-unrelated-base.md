# A resized member of a large archive got an unrelated base

**Found by.** An independent tester (a model), in the part "storage".

**How it showed.** A build changed the start and the size of one member of a zip above 32 MiB. The update cost 4.2 MB instead of 259 KB.

**Cause.** A stream with a changed start was paired with the base stream of the nearest size, whatever its content.

**Fix.** The streams that are nearest in size, position and index are compared by samples of their first plain mebibyte. Position alone would
fail after a removed member.

**Cost.** Planning inflates about 4 MiB at most for each such stream, and only if the three criteria disagree.

**Test.** `TestResizedStreamIsNotPairedWithAnotherOfItsSize`.
