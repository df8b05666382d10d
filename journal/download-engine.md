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

## Open

- At 5/800 a loss holds two bandwidth-delay products, 966 KB, in the window, so 1% loss is at the time target and 3% misses
  it. A larger window would break the 1 MiB limit: the kernel of a paused leader receives everything that was requested.
- The startup overshoot sets the p95 of a connection's first 3 MB: up to 380 ms. A lower gain would miss the time target.
- Jitter looks like queueing. With 150 ms each way, 12 MB at 5/600/1% took 40 to 50 s against a target of 34 s.
- A CPU-starved emulator delivers in bursts. Such runs showed p95 delays of 250 to 550 ms and times up to 50% longer, so
  links that deliver in bursts may behave alike.
