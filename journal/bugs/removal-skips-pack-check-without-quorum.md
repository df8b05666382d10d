# `cluster remove` could skip the check for undrained packs

**Found by** a model's reading of the code. 303 attempts on real processes did not hit it.

**How it showed.** If the quorum failed briefly inside the command, the node's record could be deleted although other nodes lacked its packs.

**Cause.** Without a quorum, `getClusterStatus` returns no error and counts no packs. `checkRemoval` took the count of 0 for a drained node.

**Fix.** A status without a summary of the replication fails as unavailable, which the command repeats.

**Cost.** None.

**Test.** `TestRemovalNeedsTheCountOfUndrainedPacks`.
