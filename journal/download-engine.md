# Filling the uplink without delaying other traffic

Targets: ready within 1.25 x floor + 10 s, at most 1.10 IP bytes per payload byte at 1% loss, at most 250 ms of added p95
delay, and at most 1 MiB wasted by a leader's failure. The first engine missed the time at 5 Mbps and 800 ms, and added
0.3 to 1.4 s of delay to a 12 MB download on every link.

Figures are from `wisp-lab run` with a 2 s queue, two robots a site and one incompressible file. Links are written as
Mbps/RTT/loss. Each figure is one site; ranges cover two or three. The load average was 25 to 180 on 32 cores.

## Each change, 30 MB (time; p95 delay)

| Change, cumulative | 2/600/1% (target 160 s) | 5/800/0% (70 s) | 5/800/1% (70 s) | 5/800/3% (70 s) |
|---|---|---|---|---|
| 896 KiB window, 128 KiB requests | 145 s; 478 ms | 63 s; 598 ms | 83 s | 100 s |
| 960 KiB, refilled per segment, 64 KiB frames | 145 s; 175 ms | 62 s; 713 ms | 80-83 s | 96-98 s |
| Requests coalesced for 25 ms (`TCP_CORK`) | 146 s; 288 ms | 63 s; 698 ms | 74-80 s | 89-93 s |
| `SO_MAX_PACING_RATE` from the delay, target 150 ms | 143 s; 134 ms | 64 s; 195 ms | 76-86 s | 83-85 s |
| Target 120 ms, startup gain 1.5 | 144 s; 94 ms | 64 s; 178 ms | 70-75 s | 85-87 s |
| BBR restarted every 8 s | 130 s; 173 ms | 57 s; 195 ms | 71 s | 83-87 s |
| Periodic drain; current rate while the queue is long | 135 s; 271 ms (high load) | 57 s; 181 ms | 70-77 s | 86-117 s |
| **Target 80 ms (chosen)** | 141 s; 255 ms (high load) | 58 s; 160 ms | 70-73 s | 97 s |

- **Coalescing.** A request was several packets, and losing any of them delays all later requests by a round trip.
- **Pacing cost no throughput** where the window is not the limit. Its slower startup costs about 1 s at 5/800/0%.
- **Restarting BBR.** A trace showed 1.5 s without sending in every PROBE_RTT phase at 800 ms. Switching the socket to reno
  and back resets that timer, and gained 10%.
- **That restart had a defect.** Without PROBE_RTT the standing queue became part of the windowed minimum RTT, so the delay
  grew in every window: p95 0.9-1.3 s at 1 Mbps. The runs in the table had missed it.
  `TestPacingFillsLinkWithShortQueue` reproduced it (960 ms), and draining for 0.75 s in every 10 s fixed it (224 ms).

## Without BBR, 12 MB

| Cubic connections | 2/600/0% | 2/600/1% | 5/300/1% |
|---|---|---|---|
| 1 | 53 s | 187 s | 95 s |
| Up to 8, least busy first | 54 s | 56 s | 25 s |

These connections are not paced, and add 0.4 to 2 s of delay.

## The limit of one connection

At 5/800 the window is two bandwidth-delay products, and it cannot grow: the kernel of a paused leader receives everything
that was requested. At 3% loss, in-order delivery kept each byte in it for about three round trips. The pacer also recovered
too slowly from a low estimate: 10 MB at 5/800/1% took 50-55 s after a 3 MB update, and 41-50 s with 150 ms of jitter at 5/600.

The following runs used 4 cores at raised priority, with a load average of 130 to 390 on 32 cores. Ranges cover 2 to 5 sites.
Each table compares variants of one build.

### Striping, 30 MB at 5/800/3% (target 70 s)

| 64 KiB segments | Seconds |
|---|---|
| 5 connections | 77-86 |
| 15 connections | 79-84 |
| 15, with BBR restarted before each response (as in the first row) | 70-73 |
| The same, with bursts at 3 times the link's rate instead of 1.6 | 71-73 |

BBR paces each socket at its share of the link, so a segment took most of a round trip to send. A restart sets the rate from
the congestion window instead. I had estimated 1.8 round trips in the window for a segment and measured about 2.6. Lost
requests, tail losses and lost retransmissions hit a tenth of the responses, and each costs a timeout.

| Segment, connections | Seconds | IP ratio |
|---|---|---|
| 64 KiB, 15 | 71-73 | 1.109 |
| **32 KiB, 15 (chosen)** | 67-71 | 1.118 |
| 32 KiB, 30 | 64-68 | 1.117 |

Thirty handshakes by a successor would exceed the 1 MiB that a failure may cost. Twenty connections gained nothing over 15.
One-segment requests cost 0.8% more bytes, so they are used only while responses start without waiting for the link.
TLS resumption was not built: in an earlier prototype it saved about 200 bytes of a handshake, and no round trip.

Striping saves acknowledgments, because a receiver acknowledges every packet while it has a gap. One connection had an
IP ratio of 1.129 here.

### Striping a first download of 3 MB (target 16 s)

| Connections | 5/800/1% | 5/800/3% |
|---|---|---|
| **1 (chosen)** | 15.0-16.1 s; 1.086-1.100 | 15.8-19.8 s |
| 6 with three requests each (an earlier run) | 16.7-17.9 s; 1.093-1.102 | 18.0-22.0 s |
| 15 | 13.5-15.4 s; 1.095-1.103 | 14.5-18.2 s |

On slow links, 15 connections raised the IP ratio from 1.085 to 1.10 and the delay above 250 ms, and the rate is unknown when
the handshakes must start. Downloads under 5 MB are therefore striped only if the site has measured a fast link.

### Pacing all connections of a site

The registry now admits responses in turn, and steers the sum of the bytes in flight. Pacing by the receiver was not built:
one 64 KiB response is a burst of 520 ms at 1 Mbit/s. It would be the only way to limit the delay behind a TCP proxy.

| Change | Before | After |
|---|---|---|
| Allowance of an empty queue from 200 to 360 ms, and faster admission during slow start; 10 MB at 5/800/0%. The runs also got their raised priority | 31-33 s | 25 s |
| Drain by pacing rate, refill gradually, allowance from 120 to 100 ms; 10 MB at 1/800/0% | 319-335 ms | 212-216 ms |

- Draining by a lower target in flight failed with several sockets. Their lowered limits lasted until the next acknowledgment,
  and the measured minimum round trip rose in every cycle.
- Estimating jitter from that windowed minimum fed the same drift back: 294-571 ms of delay at 1 and 2 Mbit/s.
- Counting delivered packets took handshakes and pings for full packets, and overestimated a 1 Mbit/s link by a third.
- Growing the receive buffer at once had no measurable gain in an overloaded run. It stays because traces of a takeover showed
  the receive window as the limit for 3 s.
- The sync delay (100 ms to none) and the coalescing delay (25 to 10 ms) were not measured separately.

### Followers copied a decoded file again

With seven robots, 30 MB took 73-75 s although the leader was ready after 65 s. It finished a few milliseconds before its last
segments reached the others. They abandoned the plan and copied the whole file, one at a time. Waiting while segments still
arrive gave 65-67 s.

### Behind a TCP proxy

A proxy hides the uplink from the registry, which then neither paced nor asked for several connections. It now asks whenever
it does not see an uplink under BBR. Behind a cubic proxy, 3 MB at 2/600/1% went from 21-69 s to 17-20 s, with 1.7 s of added
delay, and at 5/300/1% from 18-46 s to 9-11 s. A proxy that shapes in user space hides the link from both ends, and one
connection suffices: 10 MB took 20.2 s at 5/800 and 43.3 s at 2/600.

## Open

- A first download of 3 MB at 5/800/3% takes up to 18 s, much of it in slow start.
- At 1% loss, 3 MB on one connection reaches an IP ratio of 1.105. With equal seeds, six sites at 2/600/1% averaged 1.096,
  against 1.094 before. Larger frames, longer coalescing and the default receive buffer each recovered under 0.1%.
- With 150 ms of jitter the link is now filled, but two of four 30 MB runs added 350 ms of delay.
