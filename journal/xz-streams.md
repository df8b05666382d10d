# Expanding xz

**Problem.** Debian ships kernel modules and packages in xz. An update of 1,677 modules cost 24.1 MB, and 0.66 MB when they were decompressed first. Five `.deb` files cost 66 times their content.

## Options

| Option | Expected record | Verdict |
|---|---|---|
| Code the parse, predicted from the base's parse, as for unknown zstd | For a zstd -9 initramfs that record was 195 KB of 11.4 MB, or 1.7%. LZMA's parser follows adaptive prices, so one edit should change its choices for much longer. The target left 1% | Not built. This is a judgement, not a measurement |
| Link liblzma, or run `xz` on the robot | None | Needs cgo or a program, and ties stored bundles to one version |
| A model of liblzma that must be exact | None | Fails for every other compressor |
| **A model with corrections** | About 16 bytes for a module | Chosen |

The model is our own code. The bitstream follows the format's specification. The parser's rules are in no specification: they follow the known algorithm of liblzma, and were checked only against the output of xz 5.4.
What had to be the same, besides the search: the order of edges and the ties, how stale the cached prices are, that a length's prices are refreshed before that length is counted, and the hash functions and table sizes.

**Corrections in linear time.** Planning again after each misprediction would cost up to 4,096 positions for each token. Instead the old plan stays until the coder reaches the match finder.
A wrong token is named by its rank among the matches that the plan has already found. `nice=50,mf=bt3`, which no preset resembles exactly, costs 2.1% of the block.

**One coder for both directions.** Analysis decodes the real tokens with the same probabilities from which the parser takes its prices, so it is one pass. A wrong preset fails within a few KiB.

**Small files.** The default dictionary has a 16 MiB hash table, whose collisions affect the result. A small block uses an open-addressing table of the same mapping instead.

**The unit is a block, not a stream.** dpkg writes blocks of 24 MiB, so large packages can be cut between them. A range may then lack the stream header, so the type of the check is found by trying all three.
The index and the footer stay in the delta, at a few bytes for each file.

## Results

Bytes of recipe and bundles, and CPU seconds of decoding on a loaded machine. The amd64 pairs have other packages, and were built after the codec was finished.

| Pair | Before | After | Files alone | Decoding |
|---|--:|--:|--:|--:|
| arm64 kernel modules | 24,144,570 | 696,700 | 659,829 | 92 |
| amd64 network modules | 3,717,503 | 178,632 | | 15 |
| arm64 `.deb` | 8,855,362 | 637,572 | 134,335 | 32 |
| arm64 squashfs | 5,454,011 | 340,098 | 134,335 | 14 |
| amd64 `.deb` | 9,082,821 | 137,583 | 127,005 | 23 |
| amd64 squashfs | 8,301,551 | 129,451 | 127,005 | 15 |
| amd64 squashfs with BCJ and blocks of 1 MiB | 8,311,596 | 201,178 | 127,005 | 22 |

**The budget had to change.** Rebuilding runs at about 2 MB of plain bytes a second, which for the modules is slower than downloading them at 5 Mbit/s (39 s), and faster than at 1 Mbit/s (193 s).
Within the common budget, xz would never have been expanded, or would have forced the weakest level on its content. It has its own budget at 1 Mbit/s. A lone robot with slow cores on a fast uplink is later than before.

**Tables are mapped files,** as for zstd frames. Reserving 80 MiB of the decoders' 256 MiB for each block would have made them run one at a time.

A third of the time is in the binary tree's cache misses, and most of the rest in the parser. The modules took 92 and 108 CPU s at load averages of up to 260 on 32 cores, and 96 s after the parser learned to skip
the literal of an edge that already costs too much. No run was on an idle machine.
