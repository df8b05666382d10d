# A damaged bucket name ended the process

**Found by** an independent tester (a model), part: cluster.

**How it showed.** A bit of a bucket name flipped within 100 ms after a write, and the node exited with "misplaced bucket header", in 4 of 6 runs.

**Cause.** bbolt panics in the commit. etcd commits periodically in a goroutine of its own, where the panic bypasses the handler that restarts the node.

**Fix.** The node makes those commits itself, at the same interval, and passes a panic to that handler. etcd's own interval is one hour. Its last commit, at a stop, is still outside the handler.

**Cost.** None.

**Test.** `TestDamagedBucketNameReachesTheFatalErrorHandler`.

**Review.** A stop cannot close the database during such a commit, because etcd first waits for the goroutines of `GoAttach`. A Raft snapshot can, if its
whole installation falls between `Backend()` and the lock in `ForceCommit()`. A commit on a closed backend panics in etcd's pre-commit hook, so the
handler would restart the node. This has not been seen in a node, and the checksum writes and disk probes have the same race. It remains, because
`KV().Commit()` can deadlock, by etcd's source: it waits for a write's shared store lock, the write waits for the watchers' lock, and a progress request
holds that while it waits for the store lock. The race was [closed later](snapshot-closes-database-in-use.md), with etcd's own lock of the backend.
