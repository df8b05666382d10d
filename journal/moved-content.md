# Content that moves between files

## Problem

A file had one base, chosen by path, name or three samples of 256 KiB. Pushing unusual changes to three agents behind a
byte-counting proxy showed whole files crossing the uplink although the site held nearly all their bytes. None of the
benchmark pairs has such a change. These inputs are random bytes, so they measure matching, not compression.

| Change | Payload before | After |
|---|--:|--:|
| A 400 MiB file is renamed and its halves are swapped | 421,122,911 | 3,654 |
| It is split into 40 files | 390,066,571 | 4,107 |
| 5,000 files of 2,000 bytes get random names and one more byte | 9,961,702 | 52,671 |

## Options

- **More samples.** Not built: samples at fixed offsets miss any shift larger than a sample.
- **A stored chunk index of every object.** Not built: it adds a stored format, and work to every push and collection.
- **Chunking at planning time, only for files that their base does not predict.** Built. Items could already name a base each,
  so the format did not change. Anchors, not digests, assign the regions, because anchors survive scattered edits.

The third row had another cause: candidates were the 64 files nearest in size. The rest of the read budget now goes to all
removed files.

My first budget, 4 times the size of the searched files, was too small: joining 3 of 40 removed files still sent two of them.
It is now 32 times. All 18 tuning pairs and the small series kept exactly their sizes, in 193 instead of 194 CPU seconds.

## New files that resemble each other

Bundles share no state, so similar new files were each sent whole. An item's base can now be a file that an earlier bundle
yields. Such a base never has one of its own, so decoding has at most two serial stages. One run of `wisp-lab delta`, on a loaded machine:

| Added files | Bytes before | After | Decoding CPU s before | After |
|---|--:|--:|--:|--:|
| 6 GCC drivers and gcov tools | 1,869,948 | 557,089 | 3.5 | 0.8 |
| 8 Git executables | 6,342,923 | 1,876,489 | 15.2 | 3.1 |
| 5 Go tools | 9,230,311 | 5,849,019 | 26.6 | 16.1 |

The Debian, conda and jar pairs and the small series did not change.

## Left

- Files under 64 KiB do not take part: a tar archive of a site's small files costs its compressed size.
- Files that the new image keeps are found only by their samples.
- A site's first image is not searched, because it is often pulled over a fast network.
