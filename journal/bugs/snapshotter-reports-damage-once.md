# The snapshotter reported only its first damaged file

**Found by** an independent tester (a model), testing one robot with its container runtimes.

**Symptom.** The second damage that a containerd start found was neither listed nor repaired for a minute.

**Cause.** A `Store` wrote the marker that requests a check only once until its own next check. The snapshotter has its own `Store`, which never checks.

**Fix.** Each request writes a new marker, and then removes the previous one of that `Store`.

**Cost.** One small file operation for each damaged object and each refused start.

**Test.** `TestEachDamageThatAStartFindsReachesTheAgent`.
