# A defragmentation could stall the registry or fill its disk

**Found by.** An independent model's comparison of the code with etcd's.

**How it showed.** It was not reproduced.

**Cause.** A defragmentation blocks its member and writes a second copy of the database. Nothing checked that the other voters could commit, or that the copy fits.

**Fix.** It waits for both, but for the former only among three or more nodes.

**Cost.** The file stays large while a node of three is down.

**Test.** `TestDefragmentationNeedsASpareVoter`.
