# The link emulator

## Problem

The main number, IP bytes on a site's uplink, must be counted outside the product, on a link with a realistic rate,
delay and loss. The development kernel has no netem (`CONFIG_NET_SCH_NETEM` is not set).

## Options

Only the third was built.

1. **veth pairs with TBF.** The kernel has both, but TBF only limits the rate. It adds no delay or loss.
2. **A TCP proxy.** It needs no root, but it terminates TCP, so retransmissions, acknowledgements and congestion
   control are missing from the result.
3. **One TUN device per host, forwarded by one process.** The kernel's real TCP runs at both ends. LAN traffic takes the
   same path, so one shaper serves uplinks and LANs, and one table blocks any pair of hosts in either direction.

The shaper computes each packet's delivery time when the packet arrives. A late timer then delays that packet but does
not lower the rate, which matters on a busy machine.

## Accuracy

`go test ./internal/lab/link -run '^$' -bench . -count 3`, on a shared 32-core AMD EPYC virtual machine with a load
average of 9 to 19. The benchmark queues 1,500 packets on a 2 Mbps link with 300 ms of delay and compares each arrival
with its ideal time. CPU includes both TCP endpoints of the other sites. Ranges cover the three runs.

| Other sites, each saturating 2 Mbps | Rate, Mbps | Median lateness, ms | p99 lateness, ms | Cores |
|---|---|---|---|---|
| 0 | 2.000 | 1.0-1.2 | 1.9-2.6 | 0.1 |
| 300 | 2.000 | 0.3 | 2.9-5.6 | 6.2-7.1 |
| 300, with `-cpu 4` | 1.999-2.000 | 0.4-3.6 | 9.3-33.7 | 2.0-2.9 |

Two earlier runs with 300 sites had a p99 of 13 and 22 ms. In a profile of one, 36% of the CPU time was in `write`,
mostly the kernel's TCP receive path, and 33% in the Go scheduler, because each packet has its own timer wakeup.
`GOMAXPROCS=4` more than halves the total, at the cost of lateness. Batching timers was not tried.

## LAN packet size

The cost is per packet. One unshaped TCP connection carries 129-141 MB/s with an MTU of 1,500 and 666-794 MB/s with
65,000. LANs therefore default to 65,000, while the route to the uplink keeps 1,500. A scenario that measures the LAN
itself should set `mtu = 1500`.

## What counts as payload

Summing TCP segment lengths would count retransmissions: 1% loss adds about 0.3 MB to a 30 MB update, a third of the
1 MiB that a leader's failure may cost. The link instead follows each connection's highest sequence number, so payload
is what the applications sent. IP bytes include the retransmissions.
