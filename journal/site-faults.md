# The site's hard cases

## Probing the lease holder

One timeout could not serve both cases: 2.5 s made a paused leader cost up to 12.3 s, and a live leader still missed it,
because the probe queues behind its download. The probe now lasts 1.2 s, and is extended while range requests arrive. When
it fails, the registry resets the holder's connections, which discards the data buffered for a paused process.

Pacing then made the successor start slowly: at 5 Mbps and 800 ms a pause cost 12.2-12.6 s. Passing the previous leader's
rate to the new connection gave 9.7-11.5 s.

| Extra time (Mbps/RTT/loss) | 1/800/1% | 2/600/1% | 5/300/1% | 5/800/0% |
|---|---|---|---|---|
| Leader killed | 4.2 s | 3.6 s | 2.0 s | 6.0 s |
| Killed without a TCP reset | 8.1, 10.5 s | 6.6, 9.6 s | 4.8, 5.8 s | 9.8, 10.8 s |
| Paused | 6.3, 7.9 s | 7.2, 13.1 s | 5.7, 7.5 s | 10.1, 10.2 s |

Each figure is one site against a control site, at a load average above 160. The extra payload was at most 989 KB.
Five of the 16 silent failures missed the 10 s target; the cause of the 13.1 s run is unknown.

## What tests on real processes found

- A follower that had copied a delta's bases could not use them as leader, because they were staged in another batch. The
  site waited for the holder timeout.
- Reading the code for the corrupt-peer test showed that a corrupt *leader* stalls a site for ever: it holds the image, so
  nobody downloads. Letting an accused robot withdraw would allow one faulty receiver to disable all others. Instead each
  robot ignores the content of peers that it distrusts, and a leader yields only if all requesters distrust it.

## What the simulation found

It now has two versions that share bytes, and nine faults: crash, power loss, pause, uplink failure, LAN split, full disk,
slow leader, dropped connection and missed probe.

| Found in | Defect | Fix |
|---|---|---|
| 3,000 schedules | The record of a cancelled download was dropped before the next had one | The latest record of a repository and platform is kept |
| 3,000 schedules | A side with an older plan resumed it while the other side downloaded the newer version | Having a plan does not exempt a leader from waiting |
| 100,000 schedules (seed 35588) | A new leader saw a holder's stale state and recorded itself as the only holder | It keeps the holders until it has their bytes, and for 4 s |

Seeds 0 to 99,999 then passed (`go test ./internal/agent/site -run CostOneWindow -schedules 100000 -timeout 0`).

The check allows one window for each fault. Unsynced writes showed that this bound is too low when a leader and its newest
replica fail together: a robot counts as a holder although it may lag. The check therefore also allows the measured lag at
each takeover, up to one window. Waiting for every holder instead would let the slowest robot set the download's rate.

## Other decisions

- **Slow leader.** No robot can tell a weak radio from a slow uplink without trying, so at most two leaders an hour yield.
- **Client isolation.** Taking turns with the site's lease would cost each robot a handshake a minute. `--isolated` gives
  each robot its own lease.
- **More than 32 manifests.** Naming only the best 32 would download files that the site holds. Robots evict their oldest
  images instead once the site has more than 28.
