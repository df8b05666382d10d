# A damaged row without a checksum spread to all nodes

**Found by** an independent tester (a model), whose part was known issues.

**Symptom.** All nodes were killed when one had stored a tag's row but not yet its checksum. One bit of that row flipped. The acknowledged tag was then absent on all nodes.

**Cause.** etcd can commit between a write and the tracker's checksum of it. A recovery accepted such rows, and the other nodes copied them.

**Fix.** A recovery discards the rows after the last checksum, and applies their entries again from the write-ahead log. The tracker stores a checkpoint for this: a Raft index
whose revisions all have checksums. The existing index of the Raft checksum does not serve, because it can be ahead of the tracker. A copied database gets its missing checksums before it is installed.
Storing each checksum with its rows would be simpler, but etcd exposes no hook before a commit. A database that release 2 left in a crash has no checkpoint, and is accepted as before.

**Cost.** One key in the database, and one more sync for a node that joins during writes.

**Test.** `TestRowWithoutChecksumIsWrittenAgainFromTheLog`.
