# Pulls hung on a node whose pack disk hung

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** With the reads of one node's replicas blocked, pulls through it never returned, and `cluster status` succeeded.

**Cause.** The local replica is read first, and only remote reads had a timeout.

**Fix.** The replica directory times each disk operation. While one is overdue, all its calls fail at once, it answers no pings, and the node fails its readiness check and refuses Wisp clients
(`replica/hang.go`). A blocked call continues in its own goroutine, with its own buffer. Shorter timeouts would take overloaded disks out of service together.

**Cost.** One goroutine for each local call. The requests that meet the hang first still wait 10 s.

**Test.** `TestHungDiskCountsAsANodeThatIsDown`.
