# Site coordination and the download window

A leader must fill a long, lossy link, yet its failure may cost only 1 MiB and 10 s, and a split LAN must not download twice.

Figures are from `wisp-lab run` with 1% loss and, unless stated, 2 Mbps, 600 ms RTT and 3 MB of incompressible files.
Ranges cover 3 to 5 sites in one run. The 32-core machine had a load average of 60 to 160, so differences under a second
are noise.

[download-engine.md](download-engine.md) and [site-faults.md](site-faults.md) continue from the open problems below.

## Structure

Each robot publishes one state (requests, images, plans, lease role), and `site.Machine` maps the visible states to one
decision. No message assigns work, so a takeover needs no handover. Followers decode from their own segment replicas and
do not restart when the leader changes.

## The window

| Window, request size | 2 Mbps | 5 Mbps | 30 MB at 5 Mbps, 800 ms | Extra payload after a pause |
|---|---|---|---|---|
| **896 KiB, 128 KiB (chosen)** | 19.6-19.7 s | 11.9-13.2 s | 89-103 s | 0.73-0.86 MB |
| 896 KiB, 448 KiB | 20.7-20.9 s | | | |
| 448 KiB, 128 KiB | 19.2-19.8 s | | | |
| In flight: the last 2 s of arrivals, at least 384 KiB | 19.2-21.0 s | 12.7-14.4 s | | 0.33-0.47 MB |
| The same, at least 512 KiB (commit 1fd89f4) | | 13.2-15.3 s | 92 s (one site) | 0.53 MB (one site, 30 MB) |
| The same, but unlimited for the first 2 MiB | | 11.5-13.0 s | 99-108 s | |
| 2,688 KiB, 128 KiB | | | 68 s | |

I expected fewer bytes in flight to shorten a takeover, because a paused leader's connection keeps filling the link. It
halved the wasted bytes but not the time (8.2-11.5 s against 7.8-12.3 s), and it slowed fast links without any fault. I
removed it.

**Open:** at 5 Mbps and 800 ms the bandwidth-delay product is 500 KB and the window limits throughput: 1.9 to 2.2 times
the floor, against 1.42 with three times the window. A larger window would exceed the 1 MiB limit.

## Takeover

| Fault | Extra time | Extra payload |
|---|---|---|
| Leader killed | 4.0 s | 0.65 MB |
| Leader killed, with no TCP reset | 8.2 s | 0.79 MB |
| Leader paused | 7.8-12.3 s | 0.73-0.86 MB |
| Connection silently dropped | 8.5 s | 6 KB |

**Open:** a pause sometimes misses the 10 s target. It takes 1.5 s to detect, 1.8 s to connect and request the lease,
2.5 s for the registry's probe, and then a slow start. With a 1 s probe and the 384 KiB variant it cost 7.5-7.7 s.

## A split LAN stalled both sides

20,000 simulated fault schedules passed, but the first 50 s split at 1 Mbps showed a defect. The registry's probe queued
behind the leader's download, so the side without the bytes got the lease and correctly waited. The holders never got it
back: they reached one recorded transfer, and the waiting leader also reached one, its base image. After the holder
timeout the bytes would have crossed twice. The simulation had missed this because its robots had no base image.

A waiting leader now records only the transfers that it waits for, and backs off for up to a minute once it is
preempted. The holders regained the lease in under 5 s, and the site finished in 56 s instead of 70-72 s.
`TestSimulatedHolderRegainsLeaseAcrossSplit` fails without the change.

## Cost on a robot

With 30 robots and the 1.2 GB image, after an update, an idle agent used 0.27% of a core (median; maximum 1.5%) and
49 MiB RSS, of which 20 MiB was anonymous. Peak RSS was 89 MiB.
