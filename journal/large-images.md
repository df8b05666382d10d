# Large images: where time and memory go

## Problem

Most commands had run only on the 1.2 GB corpus. `scripts/measure-commands.sh` ran all of them on the 12 GB corpus, and
most on 180,000 and 1.8 million small files. None failed. The 12 GB corpus has 136,307 paths, not the 180,000 files that
its generator aims at, so it understates costs per file. The 32-core machine had a load average of 10 to 290.
Filesystems were ext4 on memory-backed loop devices unless stated. Figures are single runs unless three are listed.

## Rooflines

One core does SHA-256 at 1.17 GB/s and AES-GCM at 1.94 GB/s (`openssl speed`).

| Stage, 12 GB | Bound | Measured CPU time |
|---|---|---|
| Push without the listing cache | 24 s to hash blobs, tar streams and files, plus inflating | 103 s |
| First pull | 10 s of hashing and 2 s of TLS, plus zstd and writes | 152 s |
| Fill from a peer, receiver | 10 s of hashing and 6 s of TLS, plus writes | 78 s; it hashes each file twice |
| `verify` | 10 s of hashing | 15 s warm, 38 s cold |

The first pull and the fill are bound by the network on any real link, so their CPU time was left alone.

## Start of a container

Half of a warm start's CPU time was `fstatat`. Time until `wisp run -- true` exits, disk-backed loop device with direct
I/O, alternating binaries, load near 100:

| Change | Cold, s | Warm, s |
|---|---|---|
| Before | 1.45, 1.53, 1.53 | 0.74, 0.75, 0.84 |
| Each worker looks up one shard, through its descriptor | 1.29, 1.39, 1.50 | 0.74, 0.76, 0.77 |
| And the EROFS image is written during the lookups | 1.20, 1.21, 1.29 | 0.70, 0.76, 0.83 |

The guess that shorter paths would speed up warm lookups was wrong. Skipping the lookups was rejected: a container could
then start with a missing file.

Starting the lookups from a walk of the pages, while the manifest loads, gained nothing and was dropped. With 180,000 small
files, cold starts took 1.77, 2.05 and 2.18 s without it, and 1.97, 2.22 and 2.03 s with it.

## Compression between peers

A fill used 97% of the LAN, but at 100 Mbps that is still 16 minutes. Only fewer bytes can shorten it.

| 1,000 Mbps, one sender | LAN bytes | Time | Receiver's CPU time | Load |
|---|--:|--:|--:|--:|
| Plain | 12,064,367,236 | 99 s | 78 s | 70 |
| zstd's fastest level, 128 KiB frames | 4,278,442,542 | 89 s | 91 s | 126 |

At this rate the LAN is no longer the limit; the sender's two encoders probably are. At 100 Mbps the bytes imply 6 minutes,
which was not measured. Frames are independent so that encoder memory does not grow with the number of requests.

## Staging directories

With small files, a first pull spent 31% of its CPU samples acquiring the lock of the batch's one directory. A batch now
has 16. At a load near 180, pulls of 180,000 files showed no gain: 42.2 s before and 41.6 s after, both with 35 s of CPU.
With 1.8 million files, CPU time fell from 477 s to 398 s, but the two runs had different loads.

## Idle memory

With 1.8 million files the agent held 541 to 638 MiB 15 s after an update. It released memory after a fixed delay, even
if its collection was still running, and now waits for the collection.
It then held 88 MiB after 30 s. The sample times differ, so this does not isolate the gain of the change.

## Open

- A first pull of 180,000 small files over an unshaped link is ready 14 s after its last byte, at 26 CPU seconds.
- Whole manifests are held in memory, at about 1.4 KB of peak RSS per file in a first pull or a start.
- A push uploads whole manifest pages. Changing every 33rd of 1.8 million files uploads 65 MB for 6 MB of content.
