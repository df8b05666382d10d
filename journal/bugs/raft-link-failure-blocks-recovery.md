# One unreachable Raft port blocked the recovery

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** After a restart of all nodes, the one that won the tie had no Raft connectivity. The others copied its database every 10 s, and never served.

**Cause.** As the only voter of its generation, that node always had a quorum and the newest log.

**Fix.** The only voter gives up 10 s after a learner has started with a copy of its log, and reports an empty disk, so another node starts from that copy (`cluster/handover.go`). The generation was
never established, so it acknowledged nothing. The timeout doubles each time. A node whose etcd fails to start also withholds its log.

**Cost.** None.

**Test.** `TestNewestNodeWithoutRaftDoesNotBlockRecovery`.
