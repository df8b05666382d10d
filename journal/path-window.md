# A window that follows the path, and the first segments of a plan

Links are Mbit/s / ms / loss. "Simulated" is `BenchmarkSimulatedLinks`, as the median of 20 seeds. Real agents ran alternately with the previous build, three times
on five sites, on an idle machine, unless a load is stated.

## The window

A leader that is cut off from its peers still receives all that it has requested, and its successor repeats that. The window was 960 KiB on every link, although
2/600 needs about 350 KB. The invariant keeps 960 KiB; only the credits now stop earlier.

| Option | Result |
|---|---|
| The leader measures its own arrival rate, over 256 KiB | It lags the node's ramp, and a rate that the window limits raises the window by only 1.3 in each sample. A first 10 MB at 5/800/1% took 1.27 to 1.49 floors instead of 1.25 to 1.28, at a load of 180 against 65. Not separated from that load |
| The node states rate × (1.5 round trips + 0.2 s) with each segment | Its estimate leads the arrivals by a round trip. Simulated, a first 10 MB at 5/800 took 1.18 floors instead of 1.17, but a later one at 2/600/15% 1.38 instead of 1.24 |
| The same, with 14 more round trips times the loss (chosen) | 2/600/15%: 1.27. At 10%: 1.19 instead of 1.17 |
| Against other traffic, the node states only its own share | Beside cubic with a 2 s queue: 3.62 floors instead of 3.35. With the whole link's rate (chosen): 3.26 |

The leader adds the bytes that usually wait for the holders' disks. That is the lower of two consecutive means, so a holder's failure does not enlarge the window.

Repeated payload with three real agents at 2/600/1%, two runs of each fault, on a loaded machine:

| Fault | Before | After |
|---|---|---|
| The LAN splits, and the leader has the smaller side | 875, 977 KB | 481, 482 KB |
| The leader is paused | 347, 406 KB | 351, 385 KB |
| The leader is killed | 216, 255 KB | 231, 243 KB |

10 MB at 5/800/1% took 20.1-21.5 s before and 20.1-21.0 s after as a first download, and 19.2-20.5 and 19.2-20.0 s as a later one. At 3% the later one took 19.9-20.8 and 20.0-21.7 s.

The window still exceeds 512 KiB at 2/600 with about 10% loss, beside other traffic, while a policer's bucket looks like a faster link, and over TCP. In the simulated handovers, the worst first
download rose from 0.92 to 1.38 floors, with the median unchanged. The window only exposed the cause: after the outage, a sample of the capacity spanned the sender's pause, and the longer route
made those packets look queued. The estimate fell from 625 to 18 KB/s, and rose by only 5% in a round trip, because the queue never looked empty. A sample now ends at a pause.
In 40 seeds, the worst 10 MB fell from 1.43 to 0.95 floors and the worst 30 MB from 1.21 to 1.05. A route that becomes longer by less than the target delay still prevents probes.

### Roaming robots

With 8 robots that are each out of range for 20 s in 80, 30 MB took 15% longer than with release 3. Each holder that leaves blocks the window until its heartbeats time out, and 448 KiB do not cover that.
A departure must not enlarge the window, because it also precedes the failure of a leader that is cut off. A robot that enters the LAN during a download now opens the whole window for a minute.

| Window | Seconds until the last robot is ready | Bytes |
|---|---|---|
| Release 3 | 192, 219, 224, 229, 247, 249, 249, 250, 259, 279 | 1.15-1.18 |
| Follows the path | 241, 254, 259, 297, 299, 309 | 1.10-1.11 |
| Always whole | 210, 223, 242 | 1.10-1.11 |
| Whole after an entry (chosen) | 200, 217, 249, 249, 265, 277, 278, 280 | 1.11-1.13 |

The mean is **still 5% above release 3's**, with a standard error of the same size. A site's time depends on how many changes of leader idle its uplink for 30 s, and on whether the two robots
that are absent at the end copy the whole file at the same time. The whole window's three sites do not separate it from the chosen rule.
In that minute a leader's failure can repeat 960 KiB, as in release 3.

## 200 KB

With a standing credit of 64 KiB, 200 KB at 5/800 took 1.5 round trips until the first byte, and another at 1 Mbit/s until the remembered rate was verified. A credit of 224 KiB
had avoided both, but let two updates have that much in common ([datagram-channel.md](datagram-channel.md#decisions)). It had also sent only 96 KB in its first round trip, because of the same verification.

So the registry now spends the 64 KiB on the start of the plan. They verify the rate while the credits travel. Both designs take the same time, and the code for larger offers is removed.

- **The segments wait in the client, and a credit takes them.** As parts of the plan's message, a loss would have delayed the plan and all credits. They would also have counted as received in a review, whose
  tolerance of 64 KiB would then have come on top of them.
- **Only an offer with one target gets them.** Another tag may need that credit for a whole small update. Sites with several tags or platforms keep the earlier time.
- **The node does not log them as sent,** so the leader adds them to its record.

| 200 KB, later | Before | After |
|---|---|---|
| 5/800/1% | 2.3-2.6 s | 1.6 s |
| 5/800/3% | 2.4-3.3 s | 1.6-1.7 s |
| 2/600/1%, one run of three sites under load | 2.5-2.6 s | 1.9-2.0 s |

The bytes did not change.

## 50 KB

Two repair packets were 6% of such an update. A group of at most 50 packets now gets enough for 90% of the cases instead of 97%, which is one packet at 1% loss.
That lowered 1.156-1.159 bytes to 1.125-1.134. The price is a round trip after two losses: 5 of 12 runs at 5/800/1% took 1.5 or 1.8 s instead of 1.0, and the three slower ones 1.20 bytes.
They were two of four seeds; the binomial distribution gives 6%. TCP needs that round trip after a single loss. A [budget](small-update-bytes.md) has since replaced that rule.

The 0.35 s for distrusting the remembered rate remain. Sending faster by as much as the known queue holds at 1 Mbit/s gained only 0.02 to 0.05 s in simulation, because a sender that
keeps the queue short never learns its depth. That was dropped. Anything faster brings back two bytes for each byte after the rate has fallen.
