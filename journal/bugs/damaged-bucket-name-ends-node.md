# A damaged bucket name ended the process

**Found by** an independent tester (a model), part: cluster.

**How it showed.** A bit of a bucket name flipped within 100 ms after a write, and the node exited with "misplaced bucket header", in 4 of 6 runs.

**Cause.** bbolt panics in the commit. etcd commits periodically in a goroutine of its own, where the panic bypasses the handler that restarts the node.

**Fix.** The node makes those commits itself, at the same interval, and passes a panic to that handler. etcd's own interval is one hour. Its last commit, at a stop, is still outside the handler.

**Cost.** None.

**Test.** `TestDamagedBucketNameReachesTheFatalErrorHandler`.
