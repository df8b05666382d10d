# Tag reads under load

## Problem

Tag reads must have a p99 under 50 ms while two nodes of 4 cores send 4 Gbit/s. They missed it when 1,250 sites connected at once,
and took seconds beside unpaced downloads. A tag read is two linearizable reads, of the token and of the tag. Each crosses many goroutines on
two nodes, and at each switch it waits in Go's run queue behind all runnable handshakes and downloads.

## Options

| Option | Verdict |
|---|---|
| A semaphore around handshakes and writes | Not built. Both block on the client, so a few slow clients would hold every slot |
| A fixed limit on bytes or handshakes per second | Not built. The right value depends on the machine and on what else the node does |
| Delay the start of each step while the run queue is long | Chosen first, and replaced below. The runtime reports the queue's length, and a started step holds nothing |

A step is a handshake, a plan, a descriptor or 256 KiB of a download. Steps also have a minimum rate, because pushes and encoders can
keep the queue long.

## Measurements

`scenarios/fleet/registry-load.sh` on an idle 32-core machine, with the paced run cut to 4 s, so that 1,250 of about 1,500
reads are simultaneous first reads. Cells give the range over all runs, and the share of reads within 50 ms at the server. The first
two rows ran alternately, and so did the last two. Thresholds count runnable goroutines on 4 cores.

| Variant | Paced runs | Within 50 ms | Gbit/s | Unpaced runs | Within 50 ms | Gbit/s |
|---|---|---|---|---|---|---|
| No throttle | 3 | 69-97% | 4.4-4.5 | 3 | 52-95% | 13.1-19.4 |
| Above 4, limit steps to the minimum rate | 3 | 96.8-100% | 4.4 | 3 | 79-95% | 17.7-18.0 |
| Above 4, stop steps for up to 100 ms first | 6 | 88-100% | 4.3-4.4 | 2 | 99.1-99.4% | 16.2-17.6 |
| The same above 1 | 6 | 100% | 3.2-3.5 | 2 | 99.6% | 12.9-13.6 |
| The same above 0 | 6 | 99.9-100% | 1.2-1.4 | 2 | 99.7% | 6.6-7.2 |
| Final code, throttle disabled | 9 | 51-93% | 4.2-4.4 | 3 | 59-70% | 15.0-19.6 |
| Chosen: handshakes above 1, downloads above 4, a delay budget | 9 | 99.7-100% | 4.0-4.1 | 3 | 98.1-99.5% | 14.2-15.8 |

Beside unpaced downloads, a steady reader's p99 fell from 1.5-2.0 s to 50-70 ms, measured at the client. The costs are about 0.3 s more for a burst of
1,250 sites, and about a tenth of the peak rate. The two thresholds and the budget were not measured separately.

## What went wrong

- The minimum rate alone is too lax: 2,000 handshakes and 2,000 download steps a second nearly fill four cores.
- The 100 ms stop restarted whenever the queue was short for a moment, so the minimum rate did not hold. The row with threshold 0 shows it. The
  budget instead bounds the total delay of n steps by 250 ms plus n divided by the minimum rate, plus a tenth of the time between steps.
- The script began its unpaced run right after killing a node, so an election could count as load. It now waits for a tag read first, in all rows.

## Paced sites defeated that throttle

With 1,000 paced sites, tag reads had a p99 of 1.6 s. There were three causes:

- A step was 256 KiB, so the minimum rate was 1 Gbit/s for each core, four times what a core could send to sites. It was counted for each stream, and a site has 1 or 15.
- A short run queue is not enough. While it is not empty, Go polls the network only every 10 ms, and a tag read needs five polls.
- The traffic meter read every socket's counters under a mutex that each request takes. That gain was not measured alone.

Now a step is one paced segment, and all streams of a site share one entry in the queue. After four steps for each core, the queue signals an
eventfd and waits for the runtime to notice it, which it does when a core has nothing else to run. Creating that eventfd for each batch cost 3% of the CPU time.

| Two 1-core nodes, 250 sites, kernel pacing | Gbit/s | Mbit/s of a site, p1 to p99 | Tag read p50; p99, ms |
|---|--:|--:|--:|
| Run queue length | 0.51 | 0.85 to 3.60 | 1,365; 1,665 |
| Batches that wait for a poll | 0.64 | 1.84 to 2.89 | 49; 125 |

That still fills the cores, because acknowledgments and credits follow a round trip later. A pause after a slow poll leaves room. With bursts,
260 sites on one 1-core node, and one run on each of two machines:

| Pause | Gbit/s | Tag read p99, ms |
|---|---|---|
| None | 0.67, 0.47 | 46, 57 |
| 3 times the poll's delay | 0.50, 0.40 | 19, 33 |
| 4 times its excess over 0.5 ms | 0.54, 0.42 | 27, 41 |
| 8 times its excess over 1 ms | 0.52, 0.49 | 29, 29 |

The chosen value, 3 times the excess over 1 ms, lies between the first row and the others. **With both nodes saturated it misses the target:**
the p99 is 107 to 169 ms on 4 cores, at a median of 6 to 12 ms. The cause of that tail is unknown; garbage collection is an untested guess.

Local clients lost nothing. In three alternating runs against a 2-core node, one client got 3.1 to 3.6 Gbit/s before and 3.4 to 4.1 after, and 300 clients
got 4.5 to 4.6 and 6.7 to 8.8. The later build also had unrelated changes.

## A client gave up

A client that had never connected gave up after two attempts per endpoint, even if a node had accepted the connection and only the
handshake was late. It now retries for its whole timeout. The `Retry-After` delay also counted toward that timeout, and no longer does.
A registry that sends nothing at all for 20 s still fails a command, because that looks the same as an outage.
