# Where a small update's time goes

## Problem

One file took 2.6 to 4.3 s to reach 8 robots, and a build 5.8 s, which was slower than release 1. Temporary timers around 30 functions, merged from all
processes' logs, gave a timeline. Single runs, with nodes and agents on the same 8 cores, at 2 Mbps and 600 ms.

| Finding | Change | Gain |
|---|---|---|
| The first update of a seeded store wrote the base layer of stubs | The agent writes it when it starts | One file: 4.35 to 0.52 s |
| A plan came whole only if it was encoded within 2 s; otherwise descriptors and segments cost a round trip each | Wait 15 s, or until the encoded bundles exceed 64 KiB | Two round trips, when encoding is slow |
| All 45 KB then left together, in slow start | Send each part when it is encoded | Last byte at 2.60 instead of 3.25 s |
| After 10 idle seconds, BBR cut its window to 4 packets in the middle of the response | Restart BBR before a tag notification | Promoted: last byte at 1.28 instead of 2.22 s. Pushed: 2.33 instead of 2.60 s |
| Copying a decoded bundle took 0.5 to 0.75 s | [Patches](shared-decoding.md) | 0.1 to 0.25 s |

I first blamed slow start for the fourth row, and considered a larger initial window. Polling `ss -ti` showed the window falling from 17 to 4.

## What remains

A pushed build with an edited Go program, 3.98 s:

| Step | Seconds |
|---|--:|
| Plan | 0.20 |
| Encode and verify the 20 MB Go program | 1.75 |
| Uplink | 0.38 |
| Decode it on one robot | 1.14 |
| Copy, verify and store | 0.27 |
| Sync, layers and state | 0.24 |

Only a faster codec for that one file can gain much more.
