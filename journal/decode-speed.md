# Decoding speed

## Problem

Decoding was the largest gap in time to ready. Two updates served as the benchmark: "fleet" is `build-3` to `build-7` of the
medium corpus (51 MB of changed files), and "large" is a change of all code in the 12 GB corpus (302 MB).

Sizes are bundle bytes. Times are CPU seconds of single runs at load averages of 70 to 350, where the same binary varied
by a factor of 1.5. Counts of mixed flags and symbols were therefore the guide for small steps.

## Roofline

A mixed flag took 0.1 to 0.4 µs and a mixed symbol 1 to 2 µs, about half of that in cache misses. Coding the fleet update needs
at least a few hundred thousand of each. Disassembling 11 MB of code, and inflating and compressing 14 MB of debug sections,
add about 0.5 s. The estimated bound is thus about 1 s; it took 7.6 to 8 s. A table of time, bytes, flags and symbols for each ELF section
explained the difference, which a CPU profile had not.

## Steps

| Step, in order | Fleet bytes | Fleet s | Large bytes | Large s |
|---|--:|--:|--:|--:|
| Before | 174,494 | 7.6 | | |
| 1. Expand an unchanged `.debug_abbrev` | 137,563 | 4.9 | 306,499 | 14.7 |
| 2. Runs, from 64 bytes after a miss | 144,734 | 4.7 | 326,877 | 10.8 |
| 3. Runs from 1 KiB; the sparse level; faster deflate loops; reused buffers | 139,971 | 2.7 | 311,205 | 7.3 |
| 4. Labels for DWARF address tables; group flag period 32; 8 MiB of symbols | 122,227 | | 294,840 | |

1. `codeMatchedByte` was hot because of a defect, not because it is slow. Go's abbreviation table is the same in every build, so it
   stayed compressed, `.debug_info` could not be parsed, and each moved reference was modelled byte by byte. That section
   went from 50,848 bytes and 2.9 s to 1,419 bytes and 0.1 s. The 88 MB tuning executable also exceeded the 24 MiB of labels. With
   60 MiB, it went from 102,173 to 14,213 bytes in total.
2. One flag confirms up to 4 KiB with all its predicted references, and a table gives the lengths of x86-64 instructions
   without references. Go code went from 33 ns a byte to between 15 and 18. A miss is coded twice, as a failed run and as a change,
   so runs must start late:

   | Bytes after a miss | No runs | 64 | 256 | 1,024 |
   |---|--:|--:|--:|--:|
   | C++ with debug information | 24,891 | 28,596 | 25,346 | 24,944 |
   | Debian arm64 | 127,103 | 129,870 | 128,593 | 127,671 |

   Stricter conditions for the fields and references of a run recovered at most 2.4%.
3. The sparse level, by itself: 1.3% more bytes and 4.0 to 2.6 s for the fleet streams; 1.4% for esbuild; 3.1% for the jars.
   Priming on one base byte for each unmatched byte instead of 8 removed 38% of the symbols for 0.6%. No priming below
   16 bytes later removed another 36% for 0.2%. In the large update's profiles, a batched loop for Go's level 1 took token
   prediction from 0.92 to 0.54 s, and the table-driven inflater went from 0.60 to 0.36 s.
4. Step 1 moved `.debug_addr` to another alignment in one executable, which cost 13 KB: pointers were masked at multiples of 8 in the
   file, but debug sections start anywhere. A group flag period of 24 instead of 12 gained 1.0% by itself, and the larger table 0.3%.

## Concurrency

Every decoder reserved 96 MiB plus three copies of its file, so at most two ran. A C++ library now reserves about 50 MiB.
A 20 MB Go executable still needs about 120 MiB, so the large update uses only 2 to 2.5 of 4 cores. Declaring the exact
memory of labels and buffers in the stream (commit 18f9f33) admits more decoders. It was ready after 5.6 and 6.0 s instead of 4.6 to
6.1 s, on cores that other jobs also used, and raised the agent's peak RSS from at most 272 to 303 and 329 MiB. Removed.

The weights decoder held 224 MiB while it waited for its whole payload, which could block the decoders of executables until
the last byte. It now decodes as bytes arrive, reserves what its header implies, and comes after other deltas.

Large targets are matched in up to 4 concurrent parts. The first version lost megabytes of matches, because a part
started without a candidate. The bytes hardly changed, since the literal model predicted them, but decoding took 3 times as long.

Rendezvous hashing put 28 of a release's 47 CPU seconds of encoding on one of 3 nodes. A node now offers a bundle to nodes with
less load. The busiest node's share of the large update fell from 57% and 59% to between 36% and 49% in 5 runs, including the
plan, which one node computes. The gain in time to ready was not measured by itself.

## Rejected

| Option | Result |
|---|---|
| Flag table of 512 KiB instead of 2 MiB | About 8% less time, 0.4% to 0.6% more bytes |
| 6 contexts for matched content instead of 10 | 1.7% to 3.7% more bytes on the fleet and C++ pairs |
| Byte flag period 50 instead of 160 | 24% fewer flags, 2.0% more bytes |
| A sparser seed index | Up to 0.9% more bytes, for a tenth of the encoding time at most |
| Only some robots of a site decode | Not built. A copy of the fleet update's files takes 4 to 8 s of a LAN link before compression, and cannot start until a peer has decoded them. Decoding takes about 2 CPU seconds |
| zstd for new files, to be ready as soon as with whole files | Still rejected; see `delta-policy.md` |

The held-out stripped Go pair is at 0.247 of the best tool, against a target of 0.25, so no more bytes can be traded for time. Its totals
were seen once before the final run.

## Open

Large changes of Go code decode at 7 to 11 MB/s on the loaded machine. In esbuild's profile, the two mixers take 59%, half of that in
table lookups that miss the cache. Archives are bound by recompression, which is serial within a stream.
