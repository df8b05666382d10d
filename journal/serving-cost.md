# The CPU cost of serving sites

Loopback load generators cost a node 0.75 cores for each Gbit/s, and a fleet cost 5. Two 4-core nodes send 4 Gbit/s only
at 2 or less. The sections are in order of time; docs/benchmarks.md has the current figures.

## Reproducing the cost

`wisp-lab load --site-leaders` takes a lease and requests ranges as an agent does. `BenchmarkSiteDownloads` runs one such client
behind each emulated uplink (5 Mbit/s, 300 to 800 ms, 0 to 3% loss), against two nodes of three. With 100 sites it reproduces the fleet's figure.

The machine had a load average of 150 to 230, and the 100-site runs shared 8 cores between nodes, emulator and clients.
The table has shares of `perf` samples of the two nodes. Soft interrupts overlap with the other rows, and include some of
other processes. Those that interrupt other processes are missing.

| Share | 100 sites: 0.32 Gbit/s, 4.9 cores for each | 500 sites: 1.04 Gbit/s, 2.3 cores for each |
|---|--:|--:|
| HTTP/2 with handlers, TLS and socket calls | 35% | about 50% |
| Raft reads for the token and lease checks | 24% | no goroutine above 2% |
| Go scheduler | 19% | 10% |
| Pacer's sampling | 9% | 25% |
| Soft interrupts | 18% | 33% |
| Encryption alone | 2% | 3% |

The 500-site run was starved of CPU, and tag reads took seconds. It shows only that reads and wake-ups are shared under load.
I expected repeated reading or verification of chunks. There is none: a range is a slice of a cached, verified part.

## Roofline

One Gbit/s is 86,000 packets and 1,900 requests of 64 KiB a second. AES-GCM runs at 3.4 GB/s (`openssl speed`), which
is 0.04 cores. In the 500-site profile, `write` calls with their copies took 0.12 cores for each Gbit/s, and soft interrupts, mostly paced
transmission and acknowledgments, up to 0.8. The floor is therefore about 1 core for each Gbit/s, on a TUN device without offloads.

## Attempts

Three alternating runs with 100 sites:

| Version | Cores for each Gbit/s | Pacer's sampling |
|---|---|--:|
| Before | 4.92, 4.88, 4.79 | 8.8% |
| No system calls for idle sockets, or before an acknowledgment can arrive (kept) | 5.06, 4.75, 4.54 | 5.2% |
| Also starting requests at multiples of 10 ms, to share Raft reads (not kept) | 4.92, 4.44, 4.50 | 5.7% |

Both changes of the total are within the noise. The second was one `time.Sleep` before the handler. It left Raft's share at 25%:
a node gets about three requests in 10 ms, and the first starts a read that the others may not join.

The kept change does not affect the link. Real agents downloaded 30 MB:

| Link | Sites | Seconds before; after | Added p95 delay in ms before; after |
|---|--:|---|---|
| 5 Mbit/s, 800 ms, 3% | 14 | 62.8 to 68.0, mean 64.7; 63.0 to 67.4, mean 64.9 | 174 to 231; 165 to 226 |
| 2 Mbit/s, 600 ms, 1% | 2 | 134.2, 133.3; 133.3, 134.1 | 161, 158; 168, 157 |
| 5 Mbit/s, 600 ms, 1%, 150 ms of jitter | 2 | 60.7, 60.8; 59.8, 62.7 | 320, 304; 269, 306 |

With jitter, both versions exceeded the 250 ms limit on that overloaded machine.

## Not tried

- One linearizable read for both checks of a request, with a minimum interval between the reads of downloads. That keeps fencing exact.
- Fewer writes for each response. Go's HTTP/2 server writes the headers, each TLS record and the end of the stream separately.

## At saturation

On an idle 32-core machine, 950 sites received 1.17, 1.25 and 1.25 Gbit/s from two nodes, with 6 of their 8 cores busy. That equals the
throttle's minimum of 500 steps a second and core, at about 40 KB a request, so I took the throttle for the limit. It is not. With 600 sites,
in alternating runs, a minimum of 500 gave 1.24, 1.22 and 1.32 Gbit/s, and one of 2,000 gave 1.22, 1.35 and 1.25. The value stays.
The machine averaged 21 to 24 busy cores, so the clients and the emulator may be part of the limit.

## The credit stream

One stream per connection replaced the request per range. Above 32 streams, credits are checked together every 20 ms, so a node's linearizable reads
no longer grow with its traffic. **The target of 1.5 cores for each Gbit/s was still missed.** One run each, on a 32-core machine that the clients and the emulator nearly filled:

| Sites | Gbit/s | Process cores | Busy cores | Tag read p99 |
|---|--:|--:|--:|--:|
| 300 | 0.93 | 3.5 | 4.9 | 51 ms |
| 700 | 0.89 | 4.0 | 5.6 | 2.9 s |

Raft fell from a quarter of the profile to about 1%. Soft interrupts are in half of all samples of the nodes' cores, and the pacer's sampling is in 7 to 12%,
mostly `TCP_INFO` calls for 15 sockets a site. Fewer sockets, and a measurement with the emulator on another machine, are the next steps.

## A benchmark that the lab does not fill

`scenarios/fleet/site-load.sh` replaced `BenchmarkSiteDownloads`. One process for each core, in place of one for each site, cut the lab's cost from about
20 cores for each Gbit/s to between 4 and 9. The same nodes then reached 1.96 Gbit/s instead of 0.9, at 3.9 cores for each.

Two costs on the nodes' cores were the lab's. They changed the figures, not the product:

- Each transmitted packet woke the reader of a TUN device: 10% of the samples. The gateway now polls.
- Each acknowledgment raised an interrupt on a random core: 14 to 31% on four cores. Each tunnel now has one receive core. That gain was not measured alone.

## Pacing in bursts

Shares of the nodes' samples. The machines are virtual, so each timer interrupt and each reprogramming of the timer exits to the host.

| Share | Kernel pacing: 1.96 Gbit/s, 3.9 cores for each | Bursts and the new admission: 3.17 Gbit/s, 2.15 for each |
|---|--:|--:|
| Pacing timers with their transmissions | 25% | under 1% |
| Entering interrupts | 12% | 14% |
| Acknowledgments | 13% | 23% |
| TLS and `write`, which transmits a burst | 6% | 21% |
| Handlers, credits and HTTP/2's goroutines | 26% | 25% |
| Pacer's sampling | 10% | 7% |

The second column also has the rate-based pacer, which opens stripes for fewer sites; by itself it changed the cost by less than the noise.
Acknowledgments and transmission cost about 0.95 cores for each Gbit/s, which is the floor of TCP on this device without offloads.

Cores for each Gbit/s of two 1-core nodes with 100 to 120 sites. Each pair ran in sequence on one machine, whose speed varied by up to a factor of 1.7:

| Attempt | Kernel pacing; attempt |
|---|---|
| Writing two packets every 4 ms, so that BBR would need no timer | 3.34; 3.13. BBR still paced half of the packets |
| `SO_MAX_PACING_RATE` of zero, which turns pacing off even under BBR, and a send buffer that one goroutine drains every 16 ms | 3.93; 2.96 |
| The same with transparent huge pages | 3.93; 2.75. It is a setting of the host |
| No buffer: `Socket.Write` sleeps between bursts of 17 ms (**kept**, with 20 ms) | 3.60; 2.62, and 4.16; 3.38 |
| The same with 31 ms | 3.60; 2.84, and 4.16; 3.38 |

I expected the three `write` calls of a segment to matter. They do not: cache misses after each wakeup and interrupt do.
Bypassing HTTP/2 on stripes would save an estimated 7%, and was not built.

Bursts only on links with a known deep queue failed at saturation: a throttled site builds no queue, so the timers returned when they cost most.
A site that waits for the CPU therefore gets bursts too, until its link shows a ceiling. A node with few sites never uses them.

Real agents downloaded 20 MB, with bursts enabled as on a busy node. Means of three seeds, kernel pacing; bursts:

| Mbit/s, ms, loss, queue | IP bytes per byte | Seconds | Added p95 delay, ms |
|---|---|---|---|
| 2, 600, 1%, 200 ms | 1.098; 1.105 | 90.3; 90.3 | 182; 179 |
| 2, 600, 1%, 2 s | 1.093; 1.094 | 89.2; 88.7 | 174; 197 |
| 5, 300, 1%, 2 s | 1.089; 1.090 | 37.4; 37.1 | 181; 193 |
| 5, 800, 1%, 2 s | 1.094; 1.094 | 43.7; 42.9 | 197; 176 |
| 5, 800, 3%, 2 s | 1.115; 1.116 | 50.4; 51.1 | 192; 179 |

Before the pacer counted one burst as in flight, the delay on deep queues rose by 12 to 34 ms. On the 16 field networks, bytes changed by -2 to +1%, and
delays under a second by -31 to +72 ms. At 10 and 15% loss, bursts took 7 and 33% longer, so links above 6% now keep the kernel's pacing; that was not measured again.
Bursts from the first byte, as on a saturated node, cost short queues and a policer up to 1.3% in bytes and 8% in time.

## Idle sites and slow nodes

A second connection that could take over the session would need its own heartbeats, about 15 KB an hour in all. One that only carries
alerts lives on the node's ping every 295 s, for a computed 11.4 KB, and the failover pays one more handshake. The one site of nine whose node lost
power at a release had 200 KB after 8.1 s; the others took 4.2 to 5.4 s.

With one of three nodes at a sixth of the bandwidth, 800 MB were pushed in 28 to 30 s against 30, and first pulled in 66 s against 38: that node encoded a third
of the bundles. Ranking it last by the speed of replica writes gave 52 s. These are single runs on a loaded machine.
