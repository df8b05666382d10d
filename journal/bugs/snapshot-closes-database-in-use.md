# A snapshot from the leader could close a database in use

**Found by** an independent tester (a model), part: recovery fixes, by reading.

**How it showed.** Only in a test: a follower installed a snapshot while its disk probe was waiting to commit. A commit to a closed database is fatal in etcd, and restarts the node.

**Cause.** `EtcdServer.Backend` releases its lock before it returns. The periodic commit, the checksums, the scrub, the disk probe, the copy for a joining node and the check for a pair all used its result afterwards.

**Fix.** They hold that lock until they have committed or begun their read transaction. The order of locks is that of etcd's defragmentation.

**Cost.** The lock is an unexported field. Every test of a member fails if an upgrade of etcd changes it.

**Test.** `TestSnapshotFromTheLeaderDoesNotCloseADatabaseInUse`.
