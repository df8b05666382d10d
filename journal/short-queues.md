# Pacing below short queues and policers

## Problem

The pacer reacted only to delay. A queue of 20 ms, or a policer, looks empty at any rate, so the pacer kept 1.55 bandwidth-delay
products in flight and a third of its packets were dropped. Carriers meter those. `wisp-lab` hid the cost by leaving queue drops out of its count.

## Method

`wisp-lab run`, 10 MB of incompressible data, two robots a site, one run per cell, all sites of a column at once, at a load average of 60 to 120.
Links are Mbit/s / ms / loss / queue. Cells are offered IP bytes per changed byte, and time over the floor.

| Link | Before | 1. Ceiling, one connection | 2. Bursts; stripes from 700 ms | 3. Random loss from the ramp |
|---|---|---|---|---|
| 2/600/1%/20 ms | 1.59, 1.26 | 1.11, 1.17 | 1.11, 1.19 | 1.11, 1.30 |
| 2/600/1%/100 ms | 1.22, 1.23 | 1.10, 1.18 | 1.28, 1.25 | 1.10, 1.16 |
| 2/600/0/policer of 32 KB | 1.58, 1.17 | 1.09, 1.13 | 1.09, 1.13 | 1.10, 1.12 |
| 2/600/1%/policer of 256 KB | 1.62, 1.17 | 1.16, 1.15 | 1.15, 1.13 | 1.14, 1.16 |
| 1/800/1%/20 ms | 1.65, 1.29 | 1.11, 1.13 | 1.46, 1.26 | 1.12, 1.37 |
| 2/600/1%/2 s | 1.09, 1.18 | 1.09, 1.16 | 1.09, 1.14 | 1.09, 1.16 |
| 2/600/10%/600 ms | 1.22, 1.37 | 1.22, 1.47 | 1.22, 1.61 | 1.22, 1.47 |
| 2/600/5% in bursts of 30/600 ms | 1.13, 1.28 | 1.12, 1.83 | 1.13, 1.25 | 1.13, 1.31 |
| 5/800/1%/2 s | 1.09, 1.55 | 1.09, 1.74 | 1.09, 1.48 | 1.09, 1.55 |

## Design

The ceiling is an experiment: when loss exceeds the expected, send at the delivery rate. Loss from a full queue then ends, and random loss
does not. An earlier prototype waited for two lossy seconds, and lost 1.2 MB first, which a 10 MB update cannot absorb. This one reacts
within a round trip, and so needs ways out of a wrong guess:

- **Bursts.** Step 1 took each burst for a full queue and ratcheted down (1.83). A loss far beyond the latest rise of the rate is now ignored once, and restores fast growth.
- **Congestion taken for random loss.** Step 2 learned the random loss from every epoch, and judged a reduction while 14 other connections
  still held credits, whose packets collide. It then kept a third of loss for good (1.28 and 1.46). The estimate now rises only in epochs that cannot have been
  congested, decays otherwise, and the first reduction waits for one window.

Additional connections are now the registry's decision, because it measures the link. At 2 Mbit/s and 600 ms, one connection is as fast as 15. It
costs 0.9% more acknowledgments and saves 0.5% of handshakes.

Under a ceiling BBR is restarted every three round trips, so that it stays in its startup phase and the ceiling alone sets the rate. That was not measured separately.

## When to stripe

I expected one pacer to keep 15 connections below the ceiling. Traces showed 529 KB/s delivered under a limit of 437: a socket that waits for
its congestion window sends during another's turn. A link with a ceiling now always uses one connection, and stripes open only after three fast
round trips without one. Three alternating runs on an idle machine, with a packet-level emulator:

| Link, MB | Stripes early: bytes; time | Stripes after three round trips (chosen) |
|---|---|---|
| 1/800/1%/20 ms, 5 | Unfinished after 1.37 | 1.12-1.17; 1.17-1.20 |
| 2/600/1%/20 ms, 10 | 1.11-1.21; 1.16-1.23 | 1.10-1.13; 1.15-1.30 |
| 3/600/1%/20 ms, 10 | 1.17-1.32; 1.41-1.68 | 1.11-1.15; 1.25-1.38 |
| 5/600/1%/50 ms, 15 | 1.12-1.18; 1.44-1.55 | 1.12-1.14; 1.38-1.51 |
| 5/800/1%/20 ms, 12 | 1.12-1.15; 1.75-1.90 | 1.11-1.14; 1.75-2.06 |
| 2/600/1%/2 s, 10 | 1.09-1.10; 1.13-1.23 | 1.09-1.10; 1.14-1.19 |
| 5/800/1%/2 s, 15 | 1.09; 1.36-1.40 | 1.09; 1.42-1.55 |
| 5/800/3%/2 s, 15 | 1.12; 1.46-1.56 | 1.12; 1.66-1.76 |

The first download on a fast, long link with a deep queue takes 3 to 4 s more. Bytes are the main number, so that was accepted; a site that knows
its rate still stripes at once. Fast, long links with short queues remain slow, because one connection cannot fill them within the window.
