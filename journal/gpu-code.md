# GPU code

**Problem.** CUDA libraries were 87% of the bytes of all measured large updates, and release 1 sent 0.97 x the best other tool for them:
220 MB for cuDNN 9.19 to 9.20, 72 MB for NCCL 2.26.2 to 2.26.5 and 66 MB for cuBLAS 12.9.0 to 12.9.1. Their kernels are compressed one by
one, and a new compiler renames registers in all of them.

All times are CPU seconds of one run on a machine with three to six times more threads than cores. They vary by 20% and are higher than on an idle one.

## What each model gains by itself

Measured with a prototype of the same models, by removing one at a time. The samples are 10 cuDNN fatbins (10.7 MB) and 5 of NCCL (14.5 MB).

| Delta, MB | cuDNN | NCCL | cuDNN, no base | NCCL, no base |
|---|--:|--:|--:|--:|
| Release 1, or zstd -19 --long without a base | 9.57 | 2.62 | 9.79 | 6.56 |
| Everything | 1.46 | 0.286 | 3.78 | 1.62 |
| No sibling architecture | 1.58 | 0.287 | 4.01 | 1.71 |
| No similar piece | 1.77 | 0.320 | 5.38 | 2.49 |
| No instruction model | 1.87 | 0.703 | | |
| No register renaming | 1.56 | 0.328 | | |
| No reordering | 1.61 | 0.356 | | |
| No branch offset prediction | 1.46 | 0.289 | | |
| No PTX normalization | 1.86 | 0.288 | | |
| No LZ4 compressors, only coded matches | | 0.70 | | |
| Matches coded without the search index | 1.73 | | | |
| Matches coded without those of the bases | 1.94 | | | |

Recompressing with libzstd, through cgo or WebAssembly, gave 0.85 MB for the cuDNN sample at 3.5 to 7 times the decoding time, and
needs the exact version of each compressor. Rejected: level 19 runs at 2.4 MB/s, and cuDNN has 3.2 GB of changed plain bytes.

## Changes after the prototype

Each row is one change, on one unit of `libcudnn_engines_precompiled` (108 MB plain, an update) and one of `libcublasLt` (101 MB, no base).

| Change | cuDNN unit | cuBLASLt unit | Kept |
|---|--:|--:|---|
| A match that is no candidate is coded by its length and an interval of 4,096 distances, which the decoder scans | -9.9% | none | yes |
| The same with 16,384 distances | -0.4% more | none | no: slower |
| A bit that is predicted within 200/65536 updates nothing | -1.1% | -4.0% | yes, at 256 |
| A new context does not replace a frequent counter, but halves its count | -2.3% | +0.4% | yes |
| Tables of 16 and 8 MiB instead of 8 and 4 | -2.7% | -2.1% | 16 and 4 |
| Tables of 32 and 16 MiB | -5.1% | -4.4% | no: four decoders must fit in 256 MiB |
| Tables of 2 and 1 MiB | +6.5% | +11% | no, and no faster |
| Counters adapt down to 1/60 instead of 1/200 | -0.6% | -1.3% | yes |
| Twice the learning rate of the weights; half; a quarter | -0.2%; +0.5%; +1.3% | -1.7%; +1.7%; +3.7% | twice |
| Predictions that the coded bits contradict leave the mix, and rare match starts need no search | 0%, with 43% fewer inputs for changed bytes of SASS and 35% fewer searches | 0% | yes |
| 8 positions for each hash of the index instead of 16 | +1.0%, about 15% faster | none | yes |
| Flags are coded without mixing from a miss rate of 1/20 instead of 1/64 | +1.6% | +5.6% | no |

Wrong guess: that the mixer waits for memory. Tables that fit the cache were no faster, so the work went into fewer inputs.

Escapes were the largest part of the parse, 178 of 413 KB. Nearly all were the nearest occurrence of their bytes, only further away than
the index or the scan reached. Sending a few bits of the distance made the scan both shorter and unbounded.

## Fitting into bundles

A bundle yields a contiguous range, and a site shares bundles. Units are therefore contiguous, with all architectures, where the prototype
had one unit for each family of architectures. Units of 192 instead of 96 MiB saved only 0.4% of `libcudnn_ops`. But NCCL costs
about 7 MB instead of the prototype's 4.5 MB. The likely cause: conda-forge's build has its 464 MB of kernels twice, in `__nv_relfatbin`
and linked in `.nv_fatbin`, 200 MB apart, and the prototype could predict the second from the first. Not built: a unit that reads the output of earlier ones. It would serialize their decoding, and
a robot could no longer decode a unit for its site from the old image alone.

The encoder plans and codes each entry in one pass, because its choices depend only on earlier entries. Its cache of expanded entries
equals the decoder's, so it can refuse a base whose expansion would exceed 8 bytes for each plain byte of the target.

The existing `SymbolModel` has 3 hints and 12-bit counters; a byte of an instruction has up to 10 predictions, and most flags are
nearly certain. `arith.Mixer` shares the coder and the logistic tables with it. Package `match` aligns one base over a whole file,
whereas a piece has four sources and is often 100 bytes long, so the byte model has a small search of its own.

## The first five held-out pairs, at 62b570f

| Update | Release 1, MB | HDiffPatch | Now | Decode CPU s, now and release 1 |
|---|--:|--:|--:|--:|
| cuRAND 10.4.1 to 10.4.2 | 1.62 | 1.79 | 0.39 | 6, 5 |
| NPP 13.0.1 to 13.0.3 | 99.4 | 100.8 | 17.5 | 164, 83 |
| cuSPARSE 12.7.3 to 12.7.9 | 127.8 | 128.5 | 12.2 | 150, 77 |
| cuSOLVER 12.0.4 to 12.0.9 | 88.2 | 132.9 | 13.9 | 166, 80 |
| cuFFT 12.2.0 to 12.3.0 | 50.0 | 49.9 | 45.1 | 107, 15 |

[gpu-streams.md](gpu-streams.md) explains cuFFT, and has the later changes.

## zstd and LZ4 anywhere

For the default levels, a model of the compressor's search predicts the matches of each block, and one flag confirms them. An exact clone
alone would lose the whole stream on one differing match; here a wrong block is coded against the prediction. zstd has three searches
at level 3: one call, jobs of 8 MiB that restart with an overlap, and a ring buffer with an older loop. Other levels use the matches of
the base's frame. The decoder aligns the two plain contents itself, so no alignment is sent.

| Pair | Plain delta, bytes | Compressed | Release 1 |
|---|--:|--:|--:|
| NumPy 2.2.5 to 2.2.6 as `.tar.zst`: zstd 1.5.4; 1.5.7; single-threaded | 433,829 | 416,256; 417,253; 416,258 | about 9.8 MB |
| The same as `.tar.lz4` | 433,829 | 404,803 | |
| Debian's package list with 1% of its versions changed, as apt stores it | 2,197 | 1,594 | |
| One commit to a C++ library with zstd debug sections (plain: with zlib) | 23,083 | 23,675 | |
| 100 bytes replaced in 12 MB: zstd -3; -1; -9; -19; lz4 -9 | 89 | 497; 4,435; 1,322; 15,909; 322 | |

Level 19 is dearest, because its prices depend on all earlier blocks, so an edit changes matches far behind it.
