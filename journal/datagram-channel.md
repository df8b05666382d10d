# The datagram channel

## The problem

Release 3 paid 1.09 to 1.12 IP bytes for each byte, where 1.045 is the limit: TCP acknowledges every packet while one is missing. 10 MB at 5 Mbit/s and 800 ms took 1.4 to 1.8
floors on up to 16 connections, and a node needed 2 cores for each Gbit/s. Prototypes had shown two ways out: two host-wide sysctls ("tuned TCP"), or a sender-paced channel over UDP.
quic-go needed a fork, our own controller, and 4 cores for each Gbit/s. Both ways were then measured with real agents.

## The comparison

`scenarios/uplink-links.toml`, three seeds, at load averages of 100 to 380 on 32 cores. An unshaped site needed 0.6 to 5 s for 10 MB, so all times are inflated;
[the benchmarks](../docs/benchmarks/uplink.md#difficult-networks) have first downloads at a lower load. Tuned TCP is this release with UDP blocked, both sysctls, and pushes of 224 KiB. Cells are bytes; floors.

| Link | First 10 MB: release 3 | Tuned TCP | UDP | Later 10 MB: release 3 | Tuned TCP | UDP |
|---|---|---|---|---|---|---|
| 2/600/1% | 1.090-1.097; 1.14-1.17 | 1.054-1.056; 1.13-1.15 | 1.053-1.055; 1.10-1.15 | 1.090-1.096; 1.14-1.16 | 1.053-1.056; 1.13-1.20 | 1.053-1.056; 1.10-1.15 |
| 5/800/1%, 50 ms | 1.112-1.116; 1.63-1.76 | 1.054-1.064; 1.58-1.75 | 1.055-1.070; 1.27-1.66 | 1.099-1.115; 1.40-1.47 | 1.049-1.053; 1.45-1.68 | 1.051-1.054; 1.25-1.46 |
| 5/800/1%, 2 s | 1.094-1.098; 1.52-1.69 | 1.060-1.062; 1.66-1.81 | 1.049-1.054; 1.24-1.47 | 1.092-1.093; 1.32-1.43 | 1.068-1.072; 1.36-1.59 | 1.053-1.054; 1.24-1.34 |
| 5/800/3% | 1.123-1.128; 1.85-1.90 | 1.073-1.093; 2.09-2.17 | 1.074-1.078; 1.39-1.52 | 1.119-1.124; 1.60-2.07 | 1.073-1.094; 1.57-1.95 | 1.073-1.077; 1.30-1.41 |
| 1/800/1%, 20 ms | 1.109-1.118; 1.10-1.11 | 1.073-1.102; 1.13-1.16 | 1.060-1.124; 1.07-1.29 | 1.095-1.121; 1.10-1.11 | 1.064-1.096; 1.11-1.27 | 1.057-1.104; 1.09-1.11 |
| 32 KB policer | 1.095-1.098; 1.13-1.16 | 1.067-1.075; 1.12-1.13 | 1.086-1.090; 1.08-1.23 | 1.079-1.084; 1.12-1.16 | 1.068-1.070; 1.12-1.25 | 1.052-1.064; 1.11-1.16 |
| 10% loss | 1.212-1.233; 1.34-1.42 | 1.179-1.183; 1.29-1.43 | 1.161-1.165; 1.24-1.35 | 1.206-1.226; 1.24-1.31 | 1.180-1.192; 1.30-1.50 | 1.158-1.166; 1.23-1.31 |
| Cubic download, 1% | 1.089-1.101; 1.45-1.73 | 1.054-1.083; 1.41-1.74 | 1.053-1.056; 1.43-1.54 | 1.088; 1.37-1.48 | 1.053-1.072; 1.36-1.53 | 1.052-1.055; 1.33-1.63 |
| Cubic download, 0% | 1.099-1.113; 3.07-3.78 | 1.066-1.079; 2.08-3.47 | 1.061-1.101; 2.48-2.86 | 1.102-1.111; 3.34-3.73 | 1.068-1.084; 2.54-3.60 | 1.083-1.117; 3.24-3.38 |
| Rebinding every 20 s | 1.143-1.167; 1.51-1.70 | 1.104-1.130; 1.50-1.70 | 1.074-1.076; 1.11-1.15 | 1.123-1.147; 1.47-1.48 | 1.106-1.119; 1.48-1.77 | 1.084-1.085; 1.14-1.19 |

Without other traffic, the added p95 delay was at most 107 ms over UDP, 270 ms in release 3 and 581 ms with tuned TCP. **UDP is the default:** it saves as many bytes without
a host-wide setting, and it alone gains time, delay and CPU. The sysctls are documented for sites on TCP.

## Decisions

- **Credits travel in the reports.** Over TCP, a NAT that rebinds would stop them for 4 s. Now the channel outlives its connection, and the node tells the leader to replace that.
- **One message for each segment,** not a byte stream, which would again hold the window behind each loss. The fragments of a segment have one size, for `UDP_SEGMENT`.
- **A channel holds no request.** It would cost each idle site a request slot. Its token is checked again for each stream instead.
- **Only the parts of a pushed plan use UDP.** The session names them, so order is kept, and a failure costs only an ordinary credit.
- **A remembered rate is distrusted after 3 s.** After a fall from 5 to 1 Mbit/s, updates of 50 KB to 1 MB cost under 1.2 bytes in simulation, instead of up to 2.0.
  The price is 0.35 s for 50 KB at 5 Mbit/s. With two repair packets, **50 KB takes 1.18 bytes and 1.0 to 1.4 s, against 1.12-1.17 and 0.6 to 1.3 s in release 3.**
- **224 KiB are pushed only to a site with one target.** Pushed plans are not compared, so two tags could have repeated that much. A pull that starts as the
  tag moves could still do so, which raised the promised bound from 64 to 224 KiB. Bytes outrank time, so leaders offer 64 KiB again, and 200 KB takes one more round trip than the figures here.
  [First segments](path-window.md#200-kb) later saved that round trip within 64 KiB.
- **Heartbeats are datagrams.** Without them the mapping expires: 200 KB at 5/800 took 2.6 s instead of 1.7, and 50 KB crossed a TCP connection that no download had warmed.
  They also cut an idle site from 11.3 to 7.9-8.7 KB an hour. At 15 minutes, an empty message every 285 s replaces the node's pings, which cost 240 bytes instead of 137.
- **The erasure code is 100 lines of our own.** It solves only for the missing packets of one group.

## Each change to the prototype's controller

Simulated, median and worst of 20 seeds, unless stated.

| Change | Before | After |
|---|---|---|
| Probes leave packet by packet; bursts of 20 ms had lowered their measured rate | 1 MB at 5/800: 5.15 s | 3.46 s |
| Loss must exceed four standard deviations, and each test teaches the random loss | 5/800/3%, worst first and later: 1.79, 1.91 floors | 1.38, 1.28 |
| A probe follows at once when a long queue vanishes, up to the earlier rate | Rate steps: 1.44 floors | 1.16 |
| A client in silence reports every 50 ms at first | Burst loss, worst later 10 MB: 3.47 floors | 2.03 |
| Policers are probed again only after 30 s, and not near the end | 32 KB policer, first: 1.091 bytes | 1.083 |
| Against other traffic, the window covers at most 3 s, and trains of 7 packets measure the link | Real agents beside cubic with a 2 s queue: 6.06 floors. EVDO trace: 1.58 bytes | 2.59-2.85; 1.10-1.14 |
| A constant delay ends the competing mode | Real agents after a route change, one seed: 2.39 floors. Simulated: 2.13 | 1.19; 1.31 |
| A pushed plan waits 400 ms for its first descriptor | A trace showed one more round trip before the first bundle's credit | Not measured alone |

## Unusual paths

One seed on the loaded machine, first and later 10 MB; bytes; floors. The traces are the first two minutes of Mahimahi's, in steps of 100 ms, in both directions, at 300 ms.
Both builds' times vary by up to 5 s with the load, which exceeds most differences.

| Path | Release 3 | UDP |
|---|---|---|
| 10% reordered by 60 ms | 1.123; 1.17 and 1.115; 1.24 | 1.055; 1.17 and 1.055; 1.12 |
| MTU 1,280 | 1.112; 1.17 and 1.102; 1.26 | 1.061; 1.16 and 1.060; 1.12 |
| UDP mappings expire after 8 s | 1.086; 1.13 and 1.086; 1.20 | 1.051; 1.14 and 1.053; 1.11 |
| UDP blocked | 1.098; 1.13 and 1.090; 1.22 | 1.094; 1.14 and 1.093; 1.13 |
| UDP throttled to 256 kbit/s | 1.086; 1.16 and 1.091; 1.22 | 1.113; **2.07** and 1.094; 1.13 |
| Policer of 256 KB | 1.113; 1.10 and 1.172; 1.15 | **1.188**; 1.11 and 1.053; 1.14 |
| Policer of 2 MB | 1.146; 0.93 and 1.276; 1.01 | 1.171; 0.92 and 1.056; 1.10 |
| AT&T LTE, driving, 2016 | 1.076; 1.45 and 1.082; 2.10 | 1.042; 1.96 and 1.042; 0.98 |
| AT&T LTE, driving | 1.060; 1.32 and 1.080; 1.62 | 1.042; 1.87 and 1.041; 1.36 |
| T-Mobile LTE, driving | 1.061; 1.69 and 1.079; 2.05 | 1.042; 2.23 and 1.042; 1.71 |
| Verizon LTE, short | 1.074; 1.53 and 1.082; 1.65 | 1.042; 1.74 and 1.042; 1.51 |
| T-Mobile UMTS, driving | 1.065; 1.54 and 1.086; 1.82 | **1.114**; 1.54 and 1.116; 1.58 |
| Verizon EVDO, driving | 1.119; 1.26 and 1.106; 1.26 | 1.130; 1.32 and 1.122; 1.26 |

An earlier build, run at the same time as release 3, took 0.98, 1.37, 1.79 and 1.48 floors for the first download on the four LTE traces.

## What failed, and what remains

- Wrong guess: the TCP pacer's overshoot after a push came from counting the pushed bytes as a delivery. Skipping them changed nothing (637 and 643 ms). Pushes over TCP therefore
  stay at 64 KiB, although 224 KiB saved 0.8 s there. The overshoot had [another cause](pacing.md#a-download-after-an-idle-period). The stale rate of TCP was [fixed later](pacing.md#a-rate-that-has-fallen).
- The test for a black hole first counted pings within one round trip, and took a full queue for one.
- On a starved machine, 1/800 with a 20 ms queue had the bytes of TCP in two of five runs. Late timers probably lowered its rate until the trial of TCP won.
- The window did not [follow the path](path-window.md) yet. A killed or paused leader at 2/600 cost 300 to 420 KB of IP bytes in six runs, because the node stops 0.55 s after the last report. The bound is still 1 MiB.
- Not measured: a real modem, IPv6, and a satellite link's TCP proxy. A test shows only that the channel works beside a relayed TCP connection.
