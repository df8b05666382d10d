# A failed override replaced a healthy cluster

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** A node crashed during `force-quorum`. The other four recovered unaided and acknowledged a push. When the node returned, they replaced their metadata with its older log.

**Cause.** The first version of [epochs](returning-pair-undoes-forced-quorum.md) announced the epoch of any installed log, even one that had never served.

**Fix.** A forced log is provisional until its generation is established: the previous log stays current on disk, and the epoch is not announced. A crash or a stop before that returns the node to its previous log.
A crash between the establishment and the command's answer still counts as a completed override.

**Cost.** The previous log's space until then.

**Test.** `TestInterruptedOverrideReplacesNothing`.
