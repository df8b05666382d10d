# A damaged condition made one node answer an old sequence

**Found by** an independent tester (a model), whose part was known issues.

**Symptom.** One bit of a version's record flipped on node c. A tag was moved to that version through node a, and c still answered the previous sequence.

**Cause.** Each member evaluates a transaction's conditions on its own rows, unverified. Node c skipped the write, and the old row that it returned was valid. The comparison came up to a second later.

**Fix.** A member answers, and forwards watch events, only from a state that another member has confirmed (`cluster/confirmation.go`). The other member waits until it has applied the same
entry, and returns its revision and checksum. Concurrent callers share one request, and none is needed until the next entry.

Confirming only after rejected transactions would be cheaper, but misses a transaction that only the damaged node commits, and one that it skips without any write. A node of release 2 confirms only the asked revision, and one of release 1 nothing.

**Cost.** One round trip between nodes for each write, and for the first read after it. A node that reaches no other node's client port cannot answer.

**Test.** `TestDamagedConditionChangesNoAnswer`.
