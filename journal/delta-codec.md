# Delta codec

## Problem

A prototype took bsdiff's matches and coded every matched byte with a mixer and 8 reference predictors. Its patches
were 1.5 to 11 times smaller than the best tool's, but it decoded at 1-2 MB/s, and bsdiff needed 62 s for a 62 MB
binary. The goal was the same size at 20 MB/s, with a matcher many times faster.

Sizes are stream bytes at the default level on the tuning pairs of `scripts/make-delta-pairs.sh`, without `.gz` and
`.whl` files or metadata. Times are CPU seconds on a heavily loaded machine, which was 1.7 to 3.5 times slower than
an idle one.

## Decision

Code instructions and fields, not bytes. The base is disassembled and its tables are labeled, so one decision covers
about 4 bytes, and predictors run only at references. A counter per context (`arith.RareFlag`) codes flags that are rarely set;
the mixer sees the rest.

Each row removes one part from an intermediate version:

| Change | Go | C++ stripped | C++ debug | Debian arm64 |
|---|--:|--:|--:|--:|
| Complete (bytes) | 7,308 | 3,541 | 25,923 | 119,166 |
| No normalization before matching | +186% | -0.5% | 0% | +3.0% |
| No offset map (learned shifts only) | +108% | +19% | +10% | +24% |
| No field labels | +45% | +12% | +92% | +2.9% |
| No learned origins | +40% | +5.1% | +1.9% | +1.7% |
| No rare-flag counters (11.4 s instead of 4.4 s in total) | -8.9% | -1.0% | -14% | -0.6% |
| No training on the replaced base bytes | +0.8% | +0.8% | +0.5% | +0.8% |
| Fast level | +6.5% | +12% | +2.5% | +22% |
| Best level | -1.2% | -1.2% | -0.9% | -1.6% |

## Steps

- **Derived tables.** A breakdown by section showed `.eh_frame_hdr` at 20% of the Debian arm64 patch. Computing it from
  `.eh_frame` took that patch from 146,744 to 116,467 (faster rare-flag counters were added in the same step). The Go patch was 90%
  pclntab: `findfunctab`, and a stretch of the function table on a wrong alignment, since no 8 bytes of the right one
  were equal. Deriving the first and matching the second by row differences gave 34,888 to 7,293.
- **Searching less.** Half of the time on conda was cache misses in the seed index. Seeds extend backward, so the search
  now waits until the best path has become more expensive, and loads candidates in one batch: 33 s to 10 s. Size rose
  4%, including the effect of smaller tables.
- **Cost of unmatched bytes.** With one fixed cost, random data permuted in 16-byte blocks took 499,056 bytes against
  139,360 for the best tool. With a cost from each block's entropy it takes 136,161.
- **Long repeats.** 2 MB repeated 20 times took 13.5 s with a flag per byte, and 1.3 s with a flag per 64 bytes.
- **Large Go changes.** The held-out Go pair came out at 0.256 of the best tool, and no tuning pair had a change that
  large. Only that total was inspected. Two builds of Wisp itself, 25 commits apart, became a tuning pair (HDiffPatch
  with xz: 2,334,728). From 579,743: masking pointers before matching -0.9%; matching `.typelink` after translation
  -4.9%; predicting from a column's previous new value -1.5%; a higher cost per match -3.6%. Result: 520,731. The
  held-out pair gained only 0.7%.

## What failed

- Tightening the mixer's inner loop changed nothing (2.80 s and 2.81 s): half of the time is cache misses. Keeping a
  symbol's slots in one page and delaying lookups by a byte showed no gain above the noise of the loaded machine.
- Learning rates, initial weights and hash orders: none of about 20 variations gained more than 0.4%.
- Fixed origins for Go type data -0.1%; masking pclntab offsets before matching +0.3%; a fourth estimate for missed
  fields +0.1% and +0.3%; cheaper unmatched zeros in sparse blocks +6.5%; trying the last correct predictor first up
  to +0.6%; predicting from the next match 0%. All were removed.
- Training on replaced instructions gained 1-3%, but took 18% of the decode time of small C++ libraries. Removed.

## Content without a base

| Content | xz -9e | zstd -19 | Fast | Default |
|---|--:|--:|--:|--:|
| libcrypto, x86-64 | 1,511,632 | 1,641,529 | 1,247,587 | 1,129,334 |
| libcrypto, arm64 | 1,326,888 | 1,510,875 | 1,181,039 | 1,077,819 |
| 6 MB of Python source | 878,016 | 899,176 | 820,798 | 746,661 |
| 5 MB of Python bytecode | 1,421,052 | 1,516,492 | 1,299,307 | 1,220,055 |
| C++ library with DWARF | 1,498,316 | 1,641,116 | 1,600,443 | 1,434,288 |

These bytes use the models that a delta needs anyway, at 1-2 MB/s. An LZMA-like codec was not built: bundles use zstd
when that is too slow.

## Other content

On 23 synthetic pairs (permutations, scattered edits, base64, integer and float arrays, text edits), compared with the best
of bsdiff, zstd --patch-from and HDiffPatch, the default level's worst result was base64 of random bytes: 1,015,945 against
1,001,066. The fast level's was appended source text: 103,034 against 99,778.

## Result

On an idle core, the default level decodes the tuning Go pairs at 73-76 MB/s and the held-out C++ pairs at 22-39 MB/s
(medians of 3 runs). It misses 20 MB/s on the 0.5 MB tuning libraries (14-15) and on the held-out Go pairs (10).
`EstimateCost` returned 0.4 to 1.4 times the measured time, and was lowest on those Go pairs.

## Large Go changes, second attempt

New tuning pairs, stripped: esbuild 0.27.2 to 0.28.2 (108,786 bytes) and gopls 0.21.1 to 0.22.0 (567,574). In esbuild's profile,
the flag mixer took 24% and slot lookups 19%. Changed instructions were 1.7 of 2.9 million symbol bits, and three quarters of
those had a probability above 0.995.

Speeds are from thread CPU time on a loaded machine, where the unchanged decoder varied from 8.5 to 11.8 MB/s between rounds.
In one round it ran at 10.0 MB/s; with huge pages at 10.2; also loading all flag counters first at 10.6; and also without
temporary arrays in the instruction loop at 11.8. The other changes were too small to time separately:

| Change | esbuild bytes | Kept |
|---|--:|---|
| A flag for a symbol that equals the aligned one or its substitution | -1.0% | Yes |
| The latest difference as a hint for constants | -1.8% | Yes |
| The carry as a context for upper bytes | -0.6% | Yes |
| No update after a well-predicted flag | -0.2% | Yes |
| Magnitudes of the last 3 bytes as a context for new binary bytes | -0.4% | Yes |
| The old byte as a context for its difference | -0.6% | Yes |
| About half the contexts for matched content | +0.7% | 6 of 9 or 10, below the best level |
| Rare-flag period 40 instead of 100 | +0.7% | No |
| A quarter of the symbol table | +1.0% | No |
| A sixteenth of the priming | +0.2% | No |
| No index of base instructions | +0.3% | No |
| New flag counters start from the mixer's output | +0.4% | No |
| A higher cost for consecutive mismatches | -1.5%, but gopls +0.7% | No |

Together, in one round: 104,560 bytes, and 10.4 against 8.5 MB/s; at the best level 8.8 against 6.4. The small C++ library went
from 14.5 to 17.2 MB/s, but from 14.3 to 10.9 at the best level. 20 MB/s is still missed. Assembly was not tried: the
mixers are about half of the time, including their cache misses.

## Reordered text

Two source texts with shuffled lines took 1.03 and 1.07 times `zstd --patch-from`. On the second (294,405 bytes), a lower
cost per match gained 2.0% and dearer mismatches a further 1.2%. From there, always searching the whole base gained 0.8%,
and three times the candidates 0.6%. The matcher uses such parameters in text after 12 distant jumps within 4 KiB.
The results are 0.98 and 1.023 (281,332 against 274,979), the latter within 1.02 plus 1 KiB by 170 bytes.
