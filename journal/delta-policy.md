# Choosing bases and codecs

## Problem

With whole files in zstd, the 20 updates of the medium corpus (seed 1) cost 167 MB. The delta codecs send far less, but
they need a good base, and they model unmatched bytes at about 3 MB/s. A site that asks before the registry is done waits
for encoding and for verification, and then decodes.

Byte counts are recipe plus bundles, with the codecs of commit 1ba1806. Times come from a shared 32-core machine.

## What each step gains

| Codecs offered | 20 updates of the medium corpus |
|---|--:|
| zstd | 166,773,841 |
| and delta | 39,842,373 |
| and container | 3,653,265 |
| and weights | 3,304,862 |

One fine-tuned model is 2,484,479 bytes of the last row. In the next table, each row differs from the default in one way.
"Renamed" is the Debian pair with all new files given random names in one directory.

| Variant | Debian | conda | Jars | Renamed |
|---|--:|--:|--:|--:|
| Default | 286,181 | 1,040,023 | 235,480 | 743,677 |
| No search by content | 286,181 | 1,040,023 | 235,480 | 6,054,233 |
| No search by content or name | 286,181 | 1,107,276 | 3,110,619 | 6,054,233 |
| Path order, not by extension first | 286,375 | 1,040,030 | 235,480 | 743,677 |
| Delta bundles of 4 MiB, not 16 MiB | 293,078 | 1,051,739 | 240,105 | 750,676 |
| Delta bundles of 64 MiB | 285,635 | 1,045,003 | 232,459 | 743,031 |
| Always the fastest level | 329,553 | 1,147,594 | 251,936 | 786,190 |
| Always the best level | 286,181 | 1,036,478 | 235,480 | 702,125 |

- Ordering by extension was expected to matter. It gains under 0.1% on files with a base.
- Bundles above 16 MiB gain 1% at most and reduce parallelism.
- The fastest level needs about half the CPU time for 6% to 15% more bytes. The decode budget selects the best level for
  nearly all files with a good base.
- The search by content leaves the renamed pair at 2.6 times the cost with true names. Sketches are of raw bytes, so they
  cannot relate two gzip files.

## Time to ready

`wisp-lab run`, one robot on 2 cores, 5 Mbit/s, 300 ms, a push to the followed tag, so nothing is precomputed. Small
corpus, one run each. The last two rows add 11.9 MB of C++ headers and 14.9 MB of executables to build-0.

| Update | Whole-file zstd | New files in bundles of 1 to 8 MiB | In at least 8 bundles, from 512 KiB |
|---|--:|--:|--:|
| Edited code | 6.4 s, 2,643,674 B | 2.1 s, 8,109 B | 2.1 s, 8,109 B |
| Upgraded packages | 8.2 s, 3,326,086 B | 6.5 s, 103,503 B | 6.6 s, 103,503 B |
| Installed strace | 5.4 s, 1,457,014 B | 6.2 s, 1,263,484 B | 6.3 s, 1,342,928 B |
| New headers | 5.3 s, 1,428,822 B | 7.3 s, 1,220,008 B | 5.9 s, 1,266,494 B |
| New executables | 12.7 s, 6,131,841 B | 12.4 s, 2,966,666 B | 11.4 s, 3,194,125 B |

The first rule only kept decoding faster than the link. That is not enough for files without a base: modelling saves about
14% of the download, but the link idles while a bundle is encoded and verified. Smaller bundles recover most of that time
for 4% to 8% more bytes, and are the default. A few megabytes of entirely new files are still ready up to 0.9 s later than
with zstd, for 8% to 11% fewer bytes. Bytes are the main number, so that remains. With the machine overloaded (load
average above 100, two runs), new headers took 8.1 and 9.6 s against 5.8 and 4.8 s, and upgraded packages 8.2 and 10.0 s against 8.8 s.

A first pull is often on a fast network. Modelling an 88 MB executable took the registry 179 s of CPU time and the robot
79 s, so a first pull above 8 MiB now uses zstd. At the default level of zstd, a first pull of 12 GB took the registry 281 s
of CPU time, including reading, verifying, storing and sending.

## Large files

A bundle costs a descriptor and a request, so fixed windows would make a small edit to a large file cost in proportion to
the file. Content-defined chunks find the unchanged ranges, which become copied items in the recipe: one insertion into
40 MiB costs 71 bytes. The hash at a chunk's end also aligns chunks whose content changed.

Base windows first included gaps of up to 16 KiB between matched chunks. With the 4 KiB blocks of 48 MiB permuted, many blocks
had no chunk end, and the update cost 7,662,504 bytes. With gaps of up to 256 KiB, and a later codec, it costs 27,928 bytes.

Windows share no state: 2 MiB of new random bytes repeated 20 times cost 6,295,548 bytes, once for each of three windows.

## Memory

The expanded base and target of an 88 MB Go executable are 119 MB each, which with the model exceeds 256 MiB. Splitting it
would lose the prediction of references, so the decoder keeps the expanded target in a temporary file until the base is
freed. The peak RSS of that pull was 330 MiB.

## Time to ready for new files, second attempt

Same set-up, at load averages of 45 to 145, so the robot shared its cores. Each cell lists all runs, in seconds.
The `baseline` tag itself varies by a second.

| Variant | Installed strace | Bytes | New headers | Bytes |
|---|--:|--:|--:|--:|
| `baseline` (range of 10 runs) | 4.3 to 5.4 | 1.457 MB | 4.3 to 5.4 | 1.429 MB |
| Before | 5.7, 5.7, 6.0, 6.3, 6.4 | 1.343 MB | 5.2, 5.6, 6.0, 6.2, 8.0 | 1.267 MB |
| Only zstd | 4.5, 4.6, 5.1 | 1.437 MB | 4.7, 4.8, 6.0 | 1.505 MB |
| 512 KiB that need no modelling first (`leadSize`) | 5.9, 5.9, 6.9 | 1.343 MB | 6.8, 6.9, 8.0 | 1.267 MB |
| 1 MiB first | 4.6, 4.8, 5.1 | 1.433 MB | 5.5, 6.0, 6.8 | 1.267 MB |
| 512 KiB first, a prototype of concurrent verification, the faster codec | 5.1, 5.3, 5.4, 5.4 | 1.343 MB | 4.8, 4.9, 5.6, 5.7 | 1.266 MB |
| The same as committed (23683aa), beside other benchmarks | 5.8, 6.2, 6.7 | 1.343 MB | 6.6, 7.1, 9.0 | 1.266 MB |

Sending cheap bundles first was expected to hide the encoder's latency. By itself it showed no gain: one 1 MiB bundle took
2.5 s to encode and verify, and the first 3 MB of the headers already used zstd.

HDiffPatch needs 1,315,236 and 1,113,488 bytes. Modelling sends 1.01 and 1.13 times that, and zstd about 1.09 and 1.3.
Only zstd matched the baseline's time under load. The default keeps modelling: every site saves the bytes, and only
sites that ask before precomputation ends wait for the encoder. The time target remains missed.

The timing log also showed a file of the installed package being taken for weights (260,009 bytes against 78,104 with
zstd), which bypassed the delta codec. Executables are now excluded from that codec. That update's size did not change.

## Repeats within a file

Bundles of new files start at 512 KiB, so repeats were lost in small files too. A run of chunks that occurred earlier in
the same file is now a copied item, which the robot reads from a sparse temporary file. 2 MiB of random bytes repeated 20
times cost at most 2,109,009 bytes instead of 6,295,548.

## Bytes instead of decoding time

A distribution upgrade of 98 MB cost 9,298,933 bytes within the budget, and 8,201,611 without it, for 71 instead of 31 CPU s of decoding (one run each, on a loaded machine). Python packages
gained 2 to 3%. That is 27 KB for each further second, where a 1 Mbit/s link carries 125 KB. So it saves money and not time, and it is off by default.

Options were a setting of the registry, one of the site, and one of the agent. The agent's `--prefer-bytes` was chosen, because it needs no new state: it adds an ID to the robot's list of codecs.
That list already selects the plan and the cached bundles, is intersected over a site's robots, and makes older nodes pass the job on. The cost is that precomputation and `wisp diff` use the default list.
