# The largest streams of a CUDA update

**Problem.** At 62b570f, five held-out CUDA pairs cost 0.215 x the best tool, against a target of 0.13. cuFFT was at 0.90 for an unknown
reason, and cuDNN took 37.6 MB and as long to decode as release 1 took to download at 5 Mbps.

Bytes were attributed by sampling the encoder's call stack at each 256 bytes of output, on single units of about 100 MB plain. Times of
single units vary by 20% on the loaded machine, so the speed of single changes comes from profiles, and only the total was timed.

| Whole pair, MB | 62b570f | Now | Best other tool |
|---|--:|--:|--:|
| cuDNN | 37.59 | 32.77 | 215.9 |
| NCCL | 8.0 | 6.45 | 50.5 |
| cuBLAS | 6.05 | 2.59 | 67.7 |
| NPP, now a tuning pair | 17.51 | 9.88 | 100.8 |
| cuRAND, now a tuning pair | 0.394 | 0.257 | 1.79 |
| cuSPARSE, of which only entry headers and three encrypted entries were inspected | 12.20 | 5.75 | 128.5 |
| cuSOLVER, of which only entry headers were inspected | 13.94 | 7.60 | 132.9 |
| cuFFT | 45.05 | 44.49 | 49.9 |

Those last five total 0.164, or 0.065 without cuFFT. cuDNN decoded in 263 and 279 CPU s, against 338 and 353 s for 62b570f beside it.
No aarch64 build of these libraries was available.

## cuFFT: encrypted entries

cuFFT has 11,690 entries of kind 8, intermediate code for link-time optimization, with the flag 0x10000. Their payloads look random, and
each header has a 32-bit value that appears to be a key. 5,775 of them changed, with 43.4 MB of payload. No two are equal, and none shares
that value with an old entry, although 2,554 have the sizes of one.

A delta would need to undo NVIDIA's scrambling on every node and redo it on every robot. The CUDA license forbids circumventing any
encryption in the SDK, so that was not attempted. The payloads are now stored, and a gap may use the previous gap as its base: 1% fewer
bytes, and 15 instead of 107 CPU s (the latter under load).

## zstd level 5

The matches were 39% of an NPP unit. Recompressing sampled entries with libzstd showed that NPP, cuFFT and most of cuBLAS use level 5, and
cuDNN level 19. A matcher for the greedy and lazy strategies reduced the unit from 1,624 to 998 KB, and its decoding from 16 to 11 s. Levels 4 to 8
of zstd 1.5.4 and 1.5.7 now cost under 900 bytes for 20 MiB. The salt of the row hash only permutes rows and tags, so it need not be known.
Level 8 below 16 KiB would need a table of 16 MiB, and is left to the general model.

## `.nv.capmerc`

This section has one bit for each instruction of its kernel, and a record for each zero bit that repeats the instruction's operands.

| Unit, KB | cuDNN engines | adv | ops | NPP | NCCL | cuRAND |
|---|--:|--:|--:|--:|--:|--:|
| As bytes, against three bases | 233 | 242 | 303 | 119 | 76 | 34 |
| From the kernel | 8 | 7 | 8 | 5 | 15 | 2 |

Wrong guess: that the second byte of a group counts its records. That left half of `ops` to the byte model, at 164 KB. A group covers a varying
number of instructions, which the encoder sends. A greedy search for it lost the alignment in NCCL (121 KB); dynamic programming over
the next 48 records holds it. Preferring the byte model where a base is nearly equal lost up to 3 KB, and anchors for the matches gained nothing visible.

## Windows between units

Every window of an executable carried the address map of the whole file. cuBLASLt has 18 windows, and 14 of them lie between GPU units and
hold no addresses. Each cost about 200 KB and 14 to 46 s of encoding; matched alone, it costs under 7 KB and 1 to 7 s. A last window of 3,566 bytes cost 135 KB.

## SASS

Growth of the code of one unit when one change is removed:

| Change | cuDNN adv | NPP | Kept |
|---|--:|--:|---|
| Unread results and recently read registers as candidates for operands | 1.2% | 5.2% | yes |
| Wait masks from the barriers that guard the operands | 3.2% | 1.3% | yes |
| Opcodes from the base's next instructions, and from those whose results are unread | 3.4% | 2.2% | yes |
| The register that followed the previous one last time | | 0.6% | yes |
| A wide result renames all its registers | | 0.4% | yes |
| Stall counts from the neighboring opcodes | -0.3% | 0% | no |
| Searching for a reordered instruction after an operand differs | -0.2% | -0.4% | no |
| Exchanged operands; mispredicted destinations; the previous destination's shift | | 0.05% each | no |
| A second guess before the bits of a byte | about -1% of the unit | | no |

## Speed

The mixer was 39% of the decoder, and 60% of that waited for its counters. That contradicts the earlier finding that small tables were no
faster: smaller tables were tried again, and 1/32 of the size cost 18% in bytes for about 10% in time. Fewer hashed contexts was the better trade.

A *feature* is a learned logit that is added without a weight, a checksum or a counter.

| Change, on a cuDNN unit | Bytes | Kept |
|---|--:|---|
| Predictions as features | 0% | yes |
| All contexts as features; the same with a variance for each | +4.5%; +7.6% | no |
| Flags of matches only from features, one context for a field's guess and one for a cut | +0.9% | yes |
| No context for a field's guess | +2.3% more | no |
| No update below an error of 1200/65536 instead of 256 | -0.2% | yes |
| Realignment by 2-byte signatures, and less often for a poor base: 6.5% of the time became 2.2% | up to +1% of code | yes |
| Two index keys of 6 and 14 bytes instead of three | +1.1% | yes |
| No search where a match starts less than once in 8 | +3.0% | at 16 |
| No mixing from a miss rate of 1/24 | +1.4% | at 1/32 |
| Escapes scan 1,024 distances instead of 4,096 | +2.0% | no |
| No index | +17% | no |
| Loading the counters of a byte's bits during its guess | 0%, no faster | no |

The decoder is not near a hardware limit. A unit has about 30 million mixed bits, which take a third of its 12 s. Cache misses of counters
and features are 23% of the time, and no other function exceeds 4%. The matches of level 19 remain 40% of cuDNN's time and bytes.
NCCL spends 22% in LZ4 HC, and still decodes every kernel twice, because its two copies are in different units.
