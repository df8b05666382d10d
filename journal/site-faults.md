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

## Review of the widened check

Those seeds passed only because commit 632156a allowed a holder's lag in addition to one window for each fault. An independent
review found that this was a loosening: the original check states the promise, and the system broke it (seeds 1185, 1269, 2418,
10551 and 10835 in a partial run). The model also limited the lag to 960 KiB, whereas the agent allowed 2 MiB.

The original check is restored. The window now counts what the slowest holder lacks, and a peer that lags 384 KiB behind the
others is no holder, so it cannot set the download's rate. Two concurrent pairs of 8 MB downloads, before and after:

| Site | Load average above 200 | Lower load |
|---|---|---|
| 30 robots, 2/600/1% | 49.0 and 52.5 s | 39.4 and 39.7 s |
| 12 robots, 5/800/0% | 29.0 and 32.8 s | 21.8 and 23.1 s |

The first version limited only the relative lag. After a split ended, all peers were equally far behind and counted as holders
(seeds 27808 and 32057), so a holder must also be within one window of the leader.

Seeds 44674, 55019, 57354 and 90639 then still repeated 16 segments where the check allows 15: the site loses power, and the
leader returns first with one segment less than its peer had synced. The window now counts the leader's own unsynced bytes, up to
the same 384 KiB as a holder's; without that bound, a leader whose fsync hangs would close the window with no request to time out.
Seeds 0 to 99,999 pass.

**Since fixed** ([holder-invariant.md](holder-invariant.md)). Four of the seeds from 1,000,000 failed ([fault-runs.md](fault-runs.md)). In 1020274 and 1038809, a new leader downloads
during the 4 s in which it does not yet record itself as a holder, and the LAN then separates it from the recorded one. Not
downloading in that period should fix both, but adds up to 4 s to an ordinary takeover, which is already near its limit; it was
not tried. Recording old and new holders together is the next option.

On a lightly loaded machine, `scenarios/leader-takeover.toml` gave 6.2 to 7.7 s for a pause and 7.1 to 11.0 s for a silent death:
one of 16 sites is over 10 s, so most of the earlier spread was the host's load.

**The fallback to the leader's disk after 5 s is sound**, judging by the code: peers that do not sync leave the holders, so a
successor waits for the holder timeout instead of repeating bytes. Without it, one hung disk would stop a site of two robots.
The simulation does not model this timer.

## Where a takeover's time goes

`scenarios/leader-takeover.toml` with one random 8 MB file (`change_bytes = 8_000_000`), at 2/600/1%, 3 robots a site, on a
shared 32-core machine with a load average of up to 290. Figures are seconds more than control site 17.

| Build | Control | Paused | Killed without a TCP reset | Over 10 s |
|---|---|---|---|---|
| Before the holder change | 43.2 | 10.4, 8.0, 6.6, 10.7, 6.7, 7.2, 7.6, 11.6 | 6.1, 7.2, 9.5, 7.8, 11.0, 14.0, 9.4, 14.0 | 6 |
| Holder change, pacing exception | 39.2 | 7.0, 7.8, 7.0, 8.4, 7.1, 7.2, 7.5, 9.0 | 9.1, 7.6, 10.7, 6.9, 11.8, 8.3, 7.2, 10.7 | 3 |
| Holder change, pair A | 41.9 | 11.4, 16.9, 16.2, 16.9, 16.5, 7.1, 11.4, 16.1 | 16.1, 20.9, 21.0, 16.9, 16.2, 16.9, 16.9, 20.9 | 15 |
| With pacing exception, pair A | 41.5 | 9.0, 9.0, 9.0, 9.1, 8.7, 9.0, 9.0, 9.7 | 9.0, 9.0, 22.8, 9.6, 18.3, 18.7, 18.7, 9.7 | 4 |
| **Holder change (kept)**, pair B | 39.5 | 5.8, 7.1, 9.2, 12.4, 6.7, 5.8, 5.8, 8.4 | 7.7, 7.1, 12.4, 9.0, 12.4, 9.6, 12.4, 7.7 | 4 |
| With pacing exception, pair B | 38.8 | 8.2, 7.7, 7.1, 12.4, 6.5, 7.7, 6.8, 7.9 | 9.0, 12.3, 8.1, 9.6, 12.3, 7.7, 7.7, 12.4 | 4 |

The 10 s target was still missed; [takeover.md](takeover.md) has the causes and their fixes. The runs of a pair were concurrent. Pair A shared its disk with a test suite, and its sites
finished in groups, which suggests stalled syncs. The extra payload was at most 991 KB. All runs precede two small
corrections of who counts as a holder (at the start of a download, and after a split).

A registry node's failure, with 9 sites of 2 robots and 3 nodes, before the holder change: a pause made five sites take
48.8-49.9 s and left four at 40.2-41.2 s; a kill without a reset gave 47.5-48.9 s against 39.2-39.6 s. That is at most 9.7 s
and 209 KB more, so no download restarted.

In the second run's logs the lease is granted 4.0-4.5 s after the fault. By the constants, that is up to 1.5 s of detection,
1.5 s for the handshakes and the request, and 1.2 s for the probe. The successor resumes within 1 ms of receiving the grant.
The remaining 3-8 s, and nearly all the variance, follow the grant.

A wrong guess: a delay spike in slow start ends the pacing startup too early. Ignoring spikes below the expected rate (commit
d6a4407) gained nothing in pair B, and was removed. Next to try: a TCP trace of the successor's first 10 s, and dialing while
the leader is only suspect, which can save at most 1.2 s.

## Other decisions

- **Slow leader.** No robot can tell a weak radio from a slow uplink without trying, so at most two leaders an hour yield.
- **Client isolation.** Taking turns with the site's lease would cost each robot a handshake a minute. `--isolated` gives
  each robot its own lease.
- **More than 32 manifests.** Naming only the best 32 would download files that the site holds. Robots evict their oldest
  images instead once the site has more than 28.
