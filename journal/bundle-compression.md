# Bundle size and compression level

## Problem

Uplink bytes are the main number, but a site waits while the registry encodes its first bundle, and a robot must decode in
bounded memory. The sample is 276,245,865 bytes: every 16th run of 200 consecutive files under `/usr` of a Debian development
machine, without files of 16 MiB or more. klauspost/compress zstd, 8 MiB window, one core of a busy machine, one run each.

| Level | Bundle size | Bytes | MB/s |
|---|--:|--:|--:|
| Fastest | 16 MiB | 101,484,794 | 139 |
| Default | 16 MiB | 94,475,247 | 87 |
| Better | 16 MiB | 90,383,914 | 24 |
| Best | 1 MiB | 93,167,542 | 12 |
| Best | 4 MiB | 89,011,895 | 11 |
| **Best** | **16 MiB** | **85,251,062** | **9.5** |
| Best | 32 MiB | 84,661,719 | 9.6 |

## Decision

The best level sends 9.8% fewer bytes than the default. One core still produces 23 Mbit/s of output, well above a 5 Mbps
link, and a bundle is encoded once for all sites. The cost is the first pull of a large image on a fast link: at this rate,
12 GB needs 21 core-minutes.

Bundles of 32 MiB save 0.7% over 16 MiB and double the encoder's buffers and latency, so the builder stops at 16 MiB.
Decoders accept 32 MiB. Bundles of 1 MiB cost 9% more, so only the first is that small, and the second is 4 MiB.

[The delta policy](delta-policy.md) later made the level depend on the size of the update, and changed these sizes.

## Removed and rejected

- **A probe for incompressible content.** The first encoder ran the default level and skipped the best level if nothing was
  saved, on the guess that the best level is slowest on random bytes. It is not: 16 MiB took 135 ms, against 31 ms for the
  probe. The probe thus saved 0.1 s on a random bundle and cost 0.2 s on every other one.
- **A codec for zero runs.** zstd already encodes 16 MiB of zeros in 522 bytes and 5 ms.
