# A repeated removal ended a pair

**Found by** one failure of `TestNodeFormsAPairBeforeItStops` on a loaded machine. Both nodes had logged "continuing as a pair", one restarted, and then both waited for the third node without end.
No data was at risk.

**Cause.** The stopping node and the background tasks of both nodes may form the same pair at once, and each proposes the third member's removal. etcd rejects the repetitions when it applies them.
But one that was logged as the other node stopped was never applied, and the reader of a stopped log took every pending removal for the end of the pair.

**Wrong guess:** that the repetition which the failure's log shows as rejected was the pending one. etcd stores its index with the next commit.

**Fix.** A pending removal ends the pair only if the member exists in the database or is admitted by an earlier pending entry. Any other removal can have no effect, so the recovery rule is unchanged. It costs nothing.

**Test.** `TestRepeatedRemovalInTheLogKeepsThePair` proposes the removal again after the follower has stopped. Without the fix, it fails with the messages of the first failure.
