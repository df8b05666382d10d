# Timeouts on stalled, intermittent and congested links

## Problem

Fixed timeouts took congestion for failure, and each recovery added traffic. Figures are single runs on a packet-level emulator
at 2 Mbit/s and 600 ms, on a machine with a load average of 40 to 100. Bytes are offered IP bytes per changed byte.

| Condition | Before | After | Change |
|---|---|---|---|
| Stall of 8 s in 20, 12 MB | 1.29 bytes, 1.81 floors | 1.08, 1.39 | Close a connection only after another has worked |
| Up 20 s in 60, 40 KB released 39 s before the link returns | 108 s | 44 s | `TCP_RTO_MAX_MS` of 5 s on the registry |
| Round trip from 300 to 700 ms at 5 Mbit/s, 20 MB | 2.06 floors | 1.33 | Detect a longer route |
| 30 robots on 5 Mbit/s of Wi-Fi, 40 KB | Unfinished after 200 s, 210 MB on the LAN | 20 s, 15 MB | Linear heartbeats, timeouts from the round trip |

## The client's watchdog

A stall and a dropped connection look the same from inside that connection. A timeout of 15 s instead of 4 also gave 1.08, but
delayed every failover by 11 s. A second connection tells them apart: after a stall the queue delivers the old connection's data
before the new handshake ends, whereas after a drop only the handshake arrives. Failover time is unchanged, because that
handshake already overlapped with the timeout.

For the intermittent link I expected the client's dial backoff to be the cause. It was the registry's kernel: the tag record was
retransmitted after 1, 3, 7, 15, 31 and 63 round trips, and the client had no reason to send anything. Only more keepalives, which the
idle budget forbids, or a limit on the retransmission interval can help. Linux has that limit since 6.15.

## MTU black holes

| Option | Verdict |
|---|---|
| Always announce an MSS of 1,220 | Costs 1% at every site, a third of the margin below 1.12 |
| `net.ipv4.tcp_mtu_probing` | A system setting that both ends need |
| Probe with a padded ping | 3 KB for each connection |
| Small segments on the replacement of a connection that never received a full one | Chosen. A wrong guess costs 1% for one connection |

## A longer route

The pacer held the old minimum round trip for 14 s, kept too little in flight, and took the lower delivery rate for the link's. Its own queue
shrinks when the bytes in flight fall; a route does not. Restarting BBR had to stop as well, because each restart reloads the
kernel's five-minute minimum. The two changes were not measured separately.

## The LAN

Heartbeats over UDP would avoid TCP's backoff, but need their own authentication and firewall rule. `TCP_THIN_LINEAR_TIMEOUTS` removes the backoff
instead. A hub that relays all states would make the bytes linear too, but replication must know whom a robot reaches directly. Pairs of followers
therefore keep their subscriptions, at an interval proportional to the site's size. An idle site of 30 uses 0.22 Mbit/s.

Lateness of heartbeats was rejected as the measure of congestion: a paused robot would slow detection for the whole site afterward.
The kernel's round trip does not see pauses.
