# Pacing by rate

This replaces the control laws of [download-engine.md](download-engine.md) and [short-queues.md](short-queues.md).
Links are Mbit/s / ms / loss / queue. Cells are offered IP bytes per changed byte, and time over the floor.

## Problem

The first comparison with one plain BBR connection found the pacer more than 10% slower on a third of the conditions.
Single runs, on machines whose processors were saturated:

| Condition | Pacer | Plain TCP |
|---|---|---|
| 5/800/1%/20 ms, 30 MB | 1.12, 1.74 | 1.19, 1.39 |
| 5/800/1%/100 ms, 30 MB | 1.12, 1.85 | 1.19, 1.33 |
| Round trip from 300 to 700 ms | 1.08, 1.96 | 1.08, 1.28 |
| Steps between 0.2 and 5 Mbit/s | 1.12, 1.92 | 1.43, 1.56 |
| Handovers | 1.11, 1.56 | 1.11, 1.36 |
| Stall of 8 s in 20 | 1.07, 1.47 | 1.06, 1.26 |
| A NAT that rebinds silently every 20 s | 1.55, 3.17, with 152 connections | Cannot finish |

Traces of the registry's sockets showed why:

- The pacer steered the bytes in flight, with bursts at twice the link's rate. Bursts and gaps averaged to 460 KB/s on a link of 595, the ceiling was set there, and it rose by 0.1% a round trip.
- Each restart of BBR during loss recovery cuts the congestion window to the bytes in flight. Restarts ran on a timer, so some hit a gap.
- Every segment caused one or two packets of HTTP/2 window updates. Losing one delays all later credits by a round trip.
- Every replaced connection opened 14 stripes, and dead stripes then sent a whole window into the NAT.

## Steps

One to three sites per cell, by `wisp-lab run`, at load averages of 40 to 110 on 32 cores or 2 to 15 on 8.

| Change | Effect |
|---|---|
| Window updates wait for the next credit (alone, old pacer) | 2/600/0/20 ms: 1.097 to 1.080 bytes. With loss, the noise hid any gain in time |
| The rate never exceeds the target divided by the base round trip. The capacity is measured with the packets in flight when loss begins. Restarts wait for a full window. Stalls do not age the estimates. Not measured separately | 5/800/1%/20 ms: 1.74 to 1.44. 5/800/1%/2 s: 1.41 to 1.27. 5/600/1%/50 ms: 1.24 at 30 MB, where 15 MB took 1.50. Handovers: 1.56 to 1.21 |
| No stripes for a replaced connection | Rebinding: 1.55, 3.17 to 1.17, 1.75 |
| Probes pause after two estimates agree | 2/600/1%/20 ms: 1.117 to 1.102 bytes |
| An empty queue allows 210 ms instead of 55% of the round trip, unless the download is long | 450 KB at 1/800: 375 to 163 ms of p95 delay, in the same time |
| The first limit needs 31 KB of excess loss, and goes if the rate still rises | 2/600/10%: 2.10 to 1.33 |
| A delivery rate counts from the last acknowledgment before its window, and bursts are no random loss | 5% loss in bursts: 465 to 227 ms of p95 delay |
| An early drain tests a constant long round trip for a route change; drains grow with the queue | Longer route: 1.28 to 1.20. Handovers: 1.21 to 1.11. 150 ms of jitter: 330 to 240 ms |

## Wrong guesses

- **Capacity as the limit times the delivered fraction.** It is immune to pauses, but came out 3 to 6% high, because a 20 ms queue absorbs the
  sender's short gaps. The lasting drops were then learned as random loss (7% in the model). The delivery rate is right to 1%, so the fraction now only bounds it.
- **A tolerance of 1.5% for loss.** The limit lingered just above the capacity. Cheap probes need a low tolerance and long pauses.
- **Probes paced by bytes.** After a period at 0.2 Mbit/s the limit stayed at 31 KB/s for a minute (2.48 floors). Growth now follows time.
- **One long round trip proves a deep queue.** The acknowledgments after a 2 s outage removed the ceiling of a 20 ms queue, and 26% of drops
  passed for random loss (1.40-1.47 bytes). The delay must now last for 40 KB, and the random loss is capped below what the pacer itself would cause.
- **A client may stripe by its own measured rate.** That ran in the middle of a download, and withheld credits for the two round trips of the handshakes.

The pacer did not become shorter. A sample now takes constant time, and most sites use one socket.

## Further conditions

Single runs at 7b7e3ee on a packet-level emulator outside this repository, at 2/600/1%. "Before" ran on saturated processors.

| Condition | Before | Now | Plain TCP, three runs |
|---|---|---|---|
| Full upstream of 128 kbit/s, 16 KB queue | 1.07, 1.81 | 1.07, 1.73 | 1.14-1.27, 1.41-1.45 |
| The same, 32 KB | 1.09, 2.99 | 1.18, 3.74 | 1.20-1.25, 1.74-1.86 |
| The same, 128 KB | 1.08, 7.19 | 1.11, 6.17 | 1.33-1.42, 5.93-7.20 |
| Full upstream of 64 kbit/s | 1.09, 4.58 | 1.12, 4.24 | 1.11-1.18, 3.12-3.44 |
| Fades between 0.2 and 5 Mbit/s | 1.09, 1.47 | 1.10, 1.10 | 1.21, 1.48 (one run) |
| 20% reordered by 200 ms | 1.11, 1.26 | 1.10, 1.13 | 1.12, 1.26 (one run) |
| TCP-splitting proxies, six variants | 1.09-1.21, 1.14-1.63 | 1.09-1.19, 1.12-1.21 | |
| Captive portals, four kinds | 1.09-1.12, 1.14-1.21 | 1.12-1.14, 1.13-1.16 | |
| 40 KB released during an outage | 1.9, 1.12-1.17 | 1.9, 1.12-1.17 | |

22 LAN conditions (roaming, firewalls, changing addresses, slow robots, shifts, second modems) finished, except a leader on 0.6 Mbit/s of Wi-Fi.
Its window waited for holders, which the test for a slow leader ignored. With that counted, it takes 1.78 to 1.92 floors, against 1.28 in release 1,
and 10 to 30 robots on 5 Mbit/s of shared Wi-Fi still keep their leader.
An agent that meets a self-signed portal at its first enrollment exited; it now retries.

Behind a full upstream the new pacer at first did not finish in 400 s. Leaving the rate to BBR there did not fix that: slow start at a round trip of 8 s made
two leaders in a row count as slow. The limit for a window is now at least 20 round trips.

After a takeover at 2/800/3% (`leader-takeover-lossy.toml`, 12 MB), sites finish after 67.0 s on average, as before. The control sites became 1.6 s faster,
and two of 16 sites exceeded the control site by 12 s, over that scenario's limit of 10. [takeover.md](takeover.md#with-pacing-by-rate) has the causes.

## A download after an idle period

1 MB after 10 MB added 510 to 590 ms of p95 delay at 5/800. The queue is empty after an idle period, so the pacer gave a remembered, full rate the allowance with which it searches for a higher one.
If the previous download has filled the link, the rate is now limited for 4 s. Real agents with UDP blocked, 2 s queues, one run of 12 sites for each column, at load averages of 40 to 100:

| Link | No limit | 1.03 times the link's rate | 1.1 times (chosen) |
|---|---|---|---|
| 5/800/1% | 555-564 ms; 4.1-5.1 s | 24-40 ms; 4.2-6.0 s | 47-102 ms; 4.0-5.0 s |
| 5/800/3% | 217-588 ms; 5.4-8.2 s | 4-14 ms; 5.4-7.8 s | 67-72 ms; 4.8-6.6 s |
| 2/600, 0 and 1% | 205-274 ms; 5.5-5.7 s | 91-162 ms; 5.4-5.7 s | 155-196 ms; 5.3-5.7 s |

With 1.03, a later 10 MB took as long as without a limit.

## A rate that has fallen

The socket kept the pacer's last rate and its congestion window, also for pushed plans, which take no turn. So 50 to 200 KB cost 1.6 to 2.0 bytes for each byte after a fall from 5 to 1 Mbit/s behind a 50 ms queue, as in release 3.
An idle socket is now limited to 0.9 Mbit/s, and a download may exceed the verified rate by 6% of its size in each round trip. `scenarios/falling-rate.toml` shows it.

Two sites at 5/800/0/50 ms with UDP blocked, at load averages of 40 to 110. Cells are bytes for each byte; seconds.

| Update | Before | The excess is spread over the round trip | The excess is one probe at the earlier rate (chosen) |
|---|---|---|---|
| 50 KB after the fall | 1.88; 5.0 | 1.11; 1.0 | 1.11; 1.0 |
| 200 KB after the fall | 1.90; 4.1 | 1.10; 3.8 | 1.13; 3.1 |
| 1 MB after the fall | 1.43; 9.7 | 1.15; 9.7 | 1.15; 10.1 |
| 50 KB without a fall | 1.12; 0.65 | 1.12; 1.0 | 1.12; 1.1 |
| 200 KB without a fall | 1.08; 1.7 | 1.08; 4.1 | 1.08; 2.8 |
| 1 MB without a fall | 1.07; 3.4 | 1.06; 5.2 | 1.07; 4.6 |

At 1% loss, at 300 ms and with a 2 s queue, no update after a fall exceeded 1.18. That queue's added delay fell from 1.3-2.0 s to 0.1-0.55 s. **Without a fall, an update of up to 2 MB takes up to 1.2 s longer
than before,** which was accepted because bytes outrank time. `TCP_INFO` has no arrival times, so a probe needs 100 ms where a datagram channel needs 12 packets. 10 MB is not limited.

## A window behind a TCP proxy

Behind a proxy with UDP blocked, only the leader's credits can limit the queue. A prototype in the client kept one ping in flight on the primary connection, credited single segments on the stripes,
and lowered their total when two pings in a row showed over 150 ms. It is not in the repository. The latency of segments was rejected as the signal, because cubic needs two round trips for one at 1% loss even on an empty link.

10 MB through a CONNECT proxy beside the registry. Cells are the added p95 delay in ms, the worst of the sites; mean seconds.

| Link, and the proxy's algorithm | No window (5 sites) | Growth by 0.3 s of the rate (1 site) | Growth by 40% (4 sites) |
|---|---|---|---|
| 2/600/0/2 s, BBR | 1,987; 46.0 | 306; 45.6 | 1,243; 45.5 |
| 2/600/1%/2 s, BBR | 1,854; 46.6 | 498; 48.9 | 995; 47.9 |
| 2/600/0/2 s, cubic | 1,974; 45.5 | 346; 44.7 | 1,971; 44.6 |
| 2/600/1%/2 s, cubic | 1,595; 45.5 | 405; 46.8 | 1,564; 46.5 |
| 5/800/1%/2 s, BBR | 382; 24.6 | 200; 27.7 | 487; 25.3 |
| 5/800/1%/2 s, cubic | 192; 27.9 | 9; 40.1 | 215; 24.7 |
| 2/600/1%/50 ms, BBR | 53; 49.9 | 52; 54.1 | 53; 53.4 |

Slow growth costs fast links up to 44% of their time, and fast growth leaves up to 2 s of delay at some sites. Neither meets 150 ms, nor repairs the 1.3 to 1.45 bytes behind a short queue, because the leader
cannot see the proxy's losses. A ping gives one sample in a round trip, a lost one looks like a queue, and a credit is 130 ms of the link. A finer signal needs the node's send time in each segment, and credits below 32 KiB.
The known issue stays open. Shared Wi-Fi with a short queue was not measured again.

## What remains

**The start.** At 5/800 a first download reaches the link's rate after about 10 s. Three round trips pass before the first bundle is credited.
The kernel's window then doubles from 26 KB, and stops growing for a round trip at each entry into loss recovery, which no socket option prevents.
Headers and 1% loss take 1.05 floors, so 10 MB (16 s) cannot meet 1.3; plain TCP needs 1.7 too. Stripes from the first byte would gain about
2 s, and overflow short queues.

**Lost retransmissions and credits** each idle one connection for a round trip at 5/800, about every 15 s, because the 960 KiB window holds
only two round trips. Stripes hide that only behind a deep queue.

**A full upstream.** The round trip does not tell which direction queues, so the pacer yields until the queue has stood for 16 s. BBR then pauses for half of the time to measure the delay. Credits are lost there
too, where plain TCP loses only acknowledgments. One-way delays would need timestamps that `TCP_INFO` lacks. BBR can also [end its startup early](bugs/early-startup-exit-slows-download.md) there.

**A short queue whose rate varies.** The pause between probes misses faster periods (1.76-1.97 floors; plain TCP 2.27).
