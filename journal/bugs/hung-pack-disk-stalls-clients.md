# Pulls hung on a node whose pack disk hung

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** With the reads of one node's replicas blocked, pulls through it never returned, and `cluster status` succeeded.

**Cause.** The local replica is read first, and only remote reads had a timeout.

**Fix.** The replica directory times each disk operation. While one is overdue, all its calls fail at once, it answers no pings, and the node fails its readiness check and refuses Wisp clients
(`replica/hang.go`). A blocked call continues in its own goroutine, with its own buffer. Shorter timeouts would take overloaded disks out of service together.

The first requests still waited 10 s for that. So after 2 s, a local read continues in the background while the other replicas are read, and further reads try those first.
A node without its own replica still waited 10 s for a hung one. Timing its whole read would repeat reads on slow links, which are congested already. But a node reads the whole range before
it answers, so the same rule now applies to the time until the first byte of the response.

**Cost.** Two goroutines for each local read, and one for any other local call or remote read.

**Test.** `TestHungDiskCountsAsANodeThatIsDown`, `TestReadsDoNotWaitUntilTheLocalDiskCountsAsHung`, `TestReadsDoNotWaitUntilARemoteDiskCountsAsHung`.
