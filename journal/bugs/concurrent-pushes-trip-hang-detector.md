# Concurrent pushes made healthy disks count as hung

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** 16 images with a common base of 128 MiB were pushed at once to nodes whose disks read 40 MB/s. All nodes reported a hung
disk, and the clients uploaded the base again until the disks were full.

**Cause.** The fix of [push-confirms-corrupt-replicas](push-confirms-corrupt-replicas.md) limited its reads for each push, not for each disk,
and the read of a whole pack had one timeout of 10 s. A pack whose holders failed to answer then counted as lost.

**Fix.** Each disk has one queue with four concurrent checks. Requests for one file share a check that has not started yet. The timeout
applies to each read call. A pack with no verified holder, and a holder that did not answer, is unavailable instead of missing.

**Cost.** A push waits for the checks of others, up to 10 minutes for one pack. A hung disk still ends that wait through the node's pings.

**Test.** `TestContentChecksOfBusyDiskAreQueuedAndAreNoHang`, `TestFailedContentCheckDoesNotMakeAnObjectMissing`.
