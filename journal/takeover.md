# Shortening a takeover

A leader's pause or silent death may cost 10 s, and cost up to 11 s ([site-faults.md](site-faults.md)). We logged the successor's dial,
the registry's probe and both ends' `TCP_INFO`. Links are written as Mbps/RTT/loss.

| Seconds after the fault, without a lost packet, at 2/600/1% | Before | After |
|---|--:|--:|
| The successor dials | 1.4 | 0.5 |
| TCP and TLS are established | 2.7 | 1.8 |
| The grant arrives; plan and bitmaps take under 1 ms | 4.5 | 4.0 |
| Total link time lost, including slow start | 7.4 | 4.3 |

## Each change

`scenarios/leader-takeover.toml` with one random 8 MB file, on 4 cores of a busy machine. Each cell is one run of 16 takeovers: the
median and maximum seconds more than the median control site. Runs marked * shared those cores with another run. One run alone
uses 90% of them, so they are inflated.

| Change, cumulative | 2/600/1% | 2/800/3% |
|---|---|---|
| Before | 7.8, 9.9; 8.5, 12.2* | 14.8, 23.6* |
| Two competing dials once the leader is suspect | 7.2, 12.4; 8.3, 13.4* | 12.4, 22.1* |
| Startup pings, the BBR fix and a larger receive buffer (not measured separately) | 8.2, 11.4* | 10.1, 19.5* |
| [Stripes](download-engine.md), dialed during the probe | 4.3, 5.5 | 5.1, 10.2; 5.8, 15.3 |
| Two late requests extend no probe | | 4.9, 9.0; 4.8, 9.2 |
| A ping follows a lone request | | 6.6, 8.6; 6.6, 8.4 |

- **The BBR restart caused the long tail.** BBR enters PROBE_RTT 10 s after the SYN. The pacer restarted it 8 s after the first range
  request, which for a successor is just inside that phase, and the restart kept the window of 4 packets. That cost 5 to 7 s more.
- **An early loss stopped the receive window** at 80 to 100 KB for 3 s.
- **Slow start cost 2.3 s at 600 ms and 3.5 s at 800 ms.** Linux has no socket option for the initial window, but 15 initial windows
  fill the link. Their handshakes overlap with the probe, and add about 30 KB.
- **A lost last packet cost 2 to 2.6 s**, because nothing followed it that TCP could acknowledge selectively. With a ping every
  250 ms it costs about 1 s.
- **A paused robot sent requests.** Its kernel retransmitted lost ones up to 4 s later, and each extended the probe by 3.5 s.
- **The last outliers were not takeovers.** In the runs with a maximum of 9.0 and 9.2 s, no takeover lost more than 6.3 s of link
  time. Two of the worst sites were 4.5 s late before their fault, after losses in the plan request.

A registry node's pause or silent death uses the same early dial. With it alone, affected sites were up to 11 s* late; with stripes, 6 to 8 s.

## False takeovers

The timeouts that end a lease were not shortened: suspicion only dials. Two changes make false takeovers rarer. An idle holder gets
2.5 s for its probe instead of 1.2 s, and a follower counts a timeout in steps, so its own pause removes no peer. Four sites of 4 robots
on a LAN with 7% loss, part of it in bursts, had one false takeover before and none after, for 20 more handshakes in all. That is one run each, and
starved CPUs were not measured.

Not tried: a shorter `requestTimeout`, which would gain at most 0.4 s and move more leases across a split LAN.

## With 30 MB

Seconds more than control site 17, in three runs of 16 takeovers each.

| Commit and machine | Link | Ranges |
|---|---|---|
| 4f60e06, idle 32 cores, medium corpus | 2/600/1% | 2.8-5.8; 3.5-5.8; 3.0-7.0 |
| The same | 2/800/3% | 4.2-7.0; 4.9-9.6; 5.3-**10.03** |
| With the follow-up ping and ae418ab, 4 cores, one file | 2/800/3% | 4.0-7.1; 3.3-8.8; 3.6-**11.4** |

The follow-up ping showed no clear gain: the 8 MB maxima fell, but their medians rose. In one of those runs a site without a fault was
10.4 s late. One of its stripes stalled for 17 s while the others filled the link, and its leader yielded as too slow. Since ae418ab
a leader yields only if the whole download is slow.

**Open.** In the last row, no takeover lost more than 7.1 s of link time. The site with 11.4 s lost 4.7 s in its takeover, and 6 s
waiting for the download's last request. Repeating a stalled request on another connection is the next option.

## With pacing by rate

We guessed that a successor probed the rate from scratch. It does not. Traces of every pacer sample showed two other causes.

- **The first stripe blocked the others for 2 s.** An uplink counted as shared only once a second socket had written. That socket waited
  until the first, in slow start, had no unsent bytes. A request for a turn now suffices.
- **The worst sites were late before their fault.** At 4 of 76 sites, early losses ended BBR's startup near 90 KB/s. The pacer never restarted BBR below
  its lowest estimate, so that rate lasted for up to 20 s. It now does, unless the link has shown a deep queue or needed a limit.

2/800/3%, one 12 MB file, 8 cores; runs of 16 takeovers, in seconds more than control site 17:

| Change, cumulative | Mean time | Maxima | Over 10 s |
|---|--:|---|--:|
| Before | 67.3 | 11.2, 18.0, 19.2, 20.2 | 11 of 64 |
| A request makes the uplink shared | 66.2 | 8.5, 14.1 | 2 of 32 |
| Restarts below the lowest estimate | 66.1 | 8.4, 10.4, 10.5, 11.6, 12.2, 15.6 | 7 of 96 |

The second change removed the plateau from all 114 traces, but these runs show no fewer misses. The worst site's p95 delay rose with the first,
from 208-213 ms to 215-320 ms. On 26 other links, from 0.6 to 5 Mbps, bytes and times mostly stayed within their variation; 5/800/3% took 34.4 to 40.5 s, against 34.0 and 35.4.

**Open.** A takeover costs 5 to 8 s, and one lossy connection's start varies by 5 s more, because its window does not grow in a round trip that enters loss recovery.
Release 1 hid that with stripes from the first byte, which overflow short queues.
