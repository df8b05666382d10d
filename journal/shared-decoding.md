# Decoding once per site

The codecs that make GPU libraries small cost minutes of CPU to decode, and every robot of a site decoded every bundle.

| Option | Result |
|---|---|
| The leader decodes for all | Not built: the time stays that of one robot |
| The leader assigns bundles | Not built: assignments are state that a takeover must recover |
| **A rendezvous hash of the bundle's name** | Chosen. Robots that disagree about the membership only decode some bundles twice |

The descriptor signs the digest of a bundle's content, so a robot verifies a peer's work without decoding. Every robot still stores all segments, so the holder
rules are unchanged and it can always decode alone.

Decoded content is many times larger than its bundle, and on slow Wi-Fi a copy takes longer than decoding. A robot therefore judges a copy's rate after 0.5 s, and
decodes alone for an hour if it is too low.

## Patches instead of content

The first measurement on real processes showed a loss. A 14 MB library decoded in 0.6 s, and its copy took another 0.5 to 0.75 s on an unshaped LAN,
because the sender compressed it again for each of 7 receivers. The sender now writes one patch: word differences along hashed matches, then zstd.
`delta/match` was not used, because it is built for size, not speed.

| Content | Bundle | Patch | Encoding |
|---|--:|--:|--:|
| C++ with debug information, 14.5 MB | 27 KB | 1.1 MB | 0.06-0.11 s |
| Go with compressed DWARF, 20.4 MB | 5 KB | 5.6 MB | 0.06 s |
| cuDNN's largest library, 245 MB (zstd alone: 191 MB) | | 101 MB | 2.2 s; 0.43 s with check bits in the index and faster skipping |

**Wrong guess:** that a patch has 6 times its bundle's bytes plus 3% of the content. Recompressed streams do not, and the Go program then took 2.3 s to copy
at 100 Mbps. The registry knows each item's codec, so the descriptor now has an estimate.

## Knowing the LAN beforehand

| Option | Result |
|---|---|
| Try, and judge the copy | On 50 Mbps of shared Wi-Fi: 22.0 s, against 15.7 and 16.8 s without trying |
| Decode locally while waiting | Not built: it spends the CPU time that sharing should save |
| Probe when an update starts | Not built: 30 probes delay the segments on slow Wi-Fi |
| **One robot probes every 10 minutes** | Chosen. The LAN counts as one shared medium unless it has 64 Mbps and a round trip under 2 ms |

A shared medium that passes both tests can still lose time once an hour.

## Dividing a build

24 bundles, 430 KB, 8 robots with one core at 100 Mbps. Release 1 takes 16.6 to 18.6 s and 96 to 112 CPU s.

| Change | Seconds | CPU s |
|---|--:|--:|
| Equal numbers of bundles (overloaded machine); one robot sends 16 MB to each of 7 | 15.3 | |
| The least busy robot, by decoding and sending time | 14.0 | 49 |
| All descriptors with the plan; a receiver stores the patch and applies it twice, to verify and to use | 13.8-15.3 | 41-45 |

In a profile before the last row, system calls were 39% of the CPU time. The last 4.5 s were six bundles with a sibling base, whose decoders cannot work ahead. Cheap ones are
now decoded by every robot, which should save about 2 s for 1.5 CPU s a robot; that was not measured. Each robot also receives 55 MB of patches, which takes 5 s.
