# Behind a full upstream, one download in nine ran at a tenth of its rate

**Symptom.** Two uploads filled a 64 kbit/s upstream, so a round trip took 4 s. 12 MB usually needed 160 to 220 s, but in 3 of 26 runs no robot was ready after 320 s.
No robot gave a reason, because bytes kept arriving.

**Wrong guesses.** The load of the machine, and the lease: it moved only after about 180 s, when the leader counted as slow, and the successor's new connection was fast.

**Cause.** `ss -ti` on the node showed it. Behind such a queue the pacer leaves the rate to BBR. BBR spends 7 of every 17 s measuring the round trip with four packets, and its window
does not grow while it still has the idle path's minimum. Three rounds without growth end its startup phase, here at 115 kbit/s on a link of 2 Mbit/s.
Its later probes gained 30% in 130 s. The pacer restarts BBR in every other state, but not in this one.

**Fix.** While the pacer is not in control, it reads BBR's state. If the startup phase has ended below the slowest supported link and data is waiting, it restarts BBR, which keeps the window and so
doubles the rate. It repeats that only if the rate has grown by half, so a full link sees one attempt.

**Result.** 30 of 30 runs finished, in 162 to 237 s, without a change of the lease, at load averages of 65 to 83. The two slowest needed three restarts.
Other conditions, at 2 Mbit/s and 600 ms, two runs each:

| Condition | Before: seconds; bytes | After |
|---|---|---|
| One competing download, 12 MB, ten runs | 111-219, mean 168; 1.13-1.24 | 121-288, mean 170; 1.13-1.24 |
| Four competing downloads, 6 MB | 176, 198; 1.15-1.18 | 85, 177; 1.17-1.23 |
| Fades to 0.2 Mbit/s, 12 MB | 65, 65; 1.09-1.10 | 64, 65; 1.09 |
| Full upstream of 128 kbit/s with 128 KB of queue, 6 MB | 195, 196; 1.09 | 196, 228; 1.08 |
| 0.3 Mbit/s with 6 s of queue, 6 MB | 189, 189; 1.08 | 188, 188; 1.08 |

**Test.** `TestStartupIsResumedWhileThatRaisesARateBelowEveryLink` covers the decision. Loopback cannot give BBR a low estimate, so only the emulator runs cover the restart.
