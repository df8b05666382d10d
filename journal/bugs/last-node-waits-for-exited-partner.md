# After a SIGTERM to all nodes, the last took 43 s to exit

**Found by** the chart's test, in 3 of 10 runs of `helm uninstall`.

**Reproduction.** Three processes, each in a network namespace whose link is deleted when the process exits, as a pod's is. Each gets SIGTERM after a random delay of up to 100 ms.
In four of four stacks from a SIGQUIT after 8 s, `PrepareStop` waited in `callPair` for the response to `members/isolate`.

**Cause.** The first node exits. The last finds that it refuses connections, and starts to [form a pair](large-database-prevents-pair.md) with the second, which exits too.
`PrepareStop` made five attempts without checking that this partner still runs. The partner's address was gone, so an attempt could last its whole timeout of 10 s.
One quick failure, four timeouts and five delays of 0.5 s are 42.5 s.

**Fix.** `PrepareStop` probes the partner meanwhile, and ends once that refuses a connection or has failed all probes for 10 s, after which a node counts as hung elsewhere too.
No recovery rule changes: the steps end as they would at a timeout.

| Build | Runs | Over 10 s | Slowest exit |
|---|---|---|---|
| Before | 20 | 7 | 43.6 s |
| After | 65 | 0 | 5.6 s |

**Options that were not built.** Ending at the first failed probe would take 2 s, but a partner that pauses for 3 s would then get no pair, and the registry would wait for the third node.
A stopping partner could decline the pair, but then two nodes that restart together while the third is down would wait too.

**Limit.** If the partner's address disappears before a probe is refused, the stop still waits 10 s. The probes also cover the fence beside a node of release 3, but no test does.

**Test.** `TestStopPreparationEndsWhenThePartnerIsUnreachable` and `TestStopPreparationEndsWhenThePartnerRefusesConnections` fail without the fix.
`TestStopPreparationOutlastsAPauseOfThePartner` checks that a pause still ends in a pair. The chart's test sends SIGTERM again.
