# Overload of an edge

## Problem

In a release of several MB to 20,000 sites, eight edges sent 0.6 Gbit/s at first, dropped 1.2 million reports, and then served most sites over TCP, which costs twice the CPU time.
`ROLE=edge scenarios/fleet/site-load.sh` reproduces the collapse with one edge: at three times its capacity, it sent under half of its best rate, and three quarters of the sites moved to TCP.
It did not reproduce the drops: there were at most 533 in a run.

There were three causes:

- Each site waited for each segment. With many sites, every rate was low and steady, which is what a client takes for throttled UDP. The trials then opened up to 14 connections each.
- A site that waited in silence sent a report every 50 ms, and each asked for a ping. The longer the queue, the more of the CPU went to those that got nothing.
- Each burst had a timer, a goroutine and a system call that the Go scheduler tracked. Pushed parts did not wait at all.

## The limit

One Gbit/s is 86,000 packets and about 16,000 bursts a second. On the measured machine, `sendmsg` takes 0.16 cores for that, on a device without offloads, and copying and sealing 0.07.
With the reports' reception, the limit is about 0.3 cores.

## Design

| Part | Choice |
|---|---|
| Workers | One goroutine and one `SO_REUSEPORT` socket for each core. It alternates between `recvmmsg` and the due bursts, which are in a heap and spread over four phases of 5 ms |
| Turns | A limited number of channels send, each at the whole rate of its link. The limit grows by 1.5% or falls by 3% every 5 ms or more, by whether a core has become idle |
| Order | A new transfer's first 256 KiB come first, then quanta of 2 MiB or 20 s by the start of the previous one. A channel holds no turn while it waits for a report or a credit |
| Waiting | A ping every 1.5 s, with a flag that keeps the client silent until the next. Clients of release 4 report regardless, and get one every 0.4 s |
| Trials of TCP | The same flag marks fragments while the node leaves the path unused for over a quarter of the time, for any reason. Such a period starts no trial |
| Rate control | A probe that the node itself has interrupted is discarded |

| Rejected | Reason |
|---|---|
| No admission, and late bursts for all | The controller takes a late probe for a slow link, and each site's reports and pings cost the same for fewer bytes |
| The queue of handshakes and TCP segments, with larger steps | A step's cost follows over the next seconds, so an idle core admits everyone before any of it shows |
| Equal shares of the rate | Bursts shrink to one or two packets, and most of the cost is for each burst |
| `sendmmsg` | Entering the kernel is under a twentieth of a call's time. Not built |
| No burst after a report, which saves a fifth of the calls | In simulation, a first download behind a policer of 2 MB cost 0.8% more bytes, and 2.6% in the worst seed |
| Bursts of four packets at 1 Mbit/s | A queue of 20 ms drops half of them. Not built |

## Results

[The benchmarks](../docs/benchmarks/registry.md#serving-sites) have the runs on an idle machine.
Shares of the samples of one 1-core edge, on a loaded machine:

| Share | Before: 1,800 sites, 0.24 Gbit/s | After: 1,000 sites, 1.83 Gbit/s |
|---|--:|--:|
| `sendmsg` | 13% | 30% |
| Building and sealing packets, and their timers | 12% | 23% |
| Reports | 11% | 8% |
| Selecting segments, and credits | 8% | 20% |
| TCP: writes, and the pacer's sampling | 20% | 0 |
| Go scheduler | 14% | Under 2% |
| Garbage collection | 9% | 5% |

The machine's load differed between those runs, so their rates are not comparable. At a similar load and with clients of release 4, the 1,800 sites got 0.72 Gbit/s instead of 0.24.

| Change | Its own gain |
|---|---|
| Workers | 350 sites, which need no turns: 0.82-0.86 to 0.71-0.74 cores for each Gbit/s. That includes the smaller history |
| Turns | Clients of release 4 ignore the flag. 2,400 of them got 2.2-2.3 Gbit/s; without turns, 1,950 got 0.8 |
| The flag | 2,400 sites: 2.2-2.3 to 2.5-2.6 Gbit/s, and 6-128 sites on TCP to none |
| Quanta of 2 MiB instead of 1 MiB, which all other rows used | 1,600 clients of release 4 on one core of a loaded machine, alternately: 1.06 and 1.02 to 1.14 and 1.07 Gbit/s, and 105 and 31 sites on TCP to none. A pause of 10 s restarts their measurement |
| Repair packets from a pooled buffer, by eight sums of XORs instead of a table lookup for each byte | 11% to 2-3% of the samples with updates of 200 KB |
| A sleep of up to 2 ms is not interrupted | Each change of the read deadline made the runtime scan all timers, for 5 to 9% of the samples with updates of 200 KB. The gain was within the noise |
| The history keeps one second and the running measurements | By calculation, a quarter of the records at 5 Mbit/s. Not measured. All simulated results stayed identical |

## A wrong guess: late wakeups

The first version also took a wakeup that was 10 ms late for overload. In a run with 20,000 sites, edges whose hosts took half of their time finished 5 s after the others.
A host also delays an idle machine, so the limit fell to its minimum. Now the wait for an idle core is compared with the preceding sleep, which a pause prolongs as well, and the minimum is 128 turns for each core instead of 64.
With a real-time process that took 46% of two cores in random slices, in single runs on a loaded machine:

| Gbit/s | 600 large downloads | 2,400 sites with updates of 200 KB |
|---|--:|--:|
| Late wakeups count | 0.61 | 0.21 |
| Kept | 0.98, 1.18 | 0.41, 0.45 |
| Three times the tolerance for pauses; its effect on tag reads without pauses is unmeasured | 1.30 | 0.49 |

In a single run, halving the tolerated wait for an idle core cost a quarter of the rate. It halved the p90 of tag reads, and left their p99 at 150 ms.

## What stands in the way

- **At 3.5 times its capacity, an edge keeps 0.85 to 0.93 of its best rate** (target 0.9). A byte then costs 0.73 to 0.76 cores for each Gbit/s instead of 0.60 to 0.65. The measurement covers each site's first 6 MB, which
  include the search for its rate, and three times as many sites need more cache and heap. Those shares were not separated, and the larger quanta came after that measurement.
- **Updates of 200 KB cost 2.3 cores for each Gbit/s,** or 3.6 ms each. They leave at an unverified 1 Mbit/s and in probes, so 145 packets take 70 to 80 system calls instead of 25, each with cold caches.
  Larger bursts would cost bytes on short queues. The figure includes the idle connections of 1,500 sites.
- An agent of release 4 still tries TCP if its share is below 0.7 Mbit/s and its pauses are under 10 s, which a link of 1 Mbit/s can have.
- Tag reads through a saturated edge have a p99 of 0.1 s. Garbage collection is the likely cause, and is untested.
- The pacer's sampling and the handshakes of additional connections are unchanged. They only no longer occur for sites that can use UDP.
