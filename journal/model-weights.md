# Typed deltas for model weights

**Problem.** Fine-tuning changes the low bits of every number, so byte-oriented tools send 92% of a float32 file.

The tuning pairs are synthetic: 8.4 million weights from N(0, 0.02), plus N(0, 0.0002). Sizes are bytes.
The rows that are not marked as chosen are from the study that preceded the codec, on the same numbers without a header.

| Method | float32 | bfloat16 |
|---|--:|--:|
| File | 33,554,432 | 16,777,216 |
| Best existing tool (OSTree) | 30,741,949 | 5,435,737 |
| Integer subtraction, zigzag, byte planes, zstd | 21,746,990 | 4,980,082 |
| Chosen: arithmetic-coded bit length of the difference, given the recent size of changes and the old exponent | 20,833,049 | 4,087,672 |
| Without a base: zstd -19 | 31,066,497 | 13,086,172 |
| Without a base, chosen: exponent relative to the recent ones | 27,783,146 | 11,006,026 |

Byte planes lose because the integer difference depends on the old exponent, which they do not see. The chosen model
needs 19.9 bits for a float32, which is about the entropy of the added noise, so nothing more can be gained on this data.
No real fine-tuned model was available; correlations between rows, as a merged low-rank adapter has, are not modelled.

It codes 15 to 29 MB/s on one core of a heavily loaded machine. A 5 Mbps link delivers at most 2.6 MB/s of output on
these pairs, so a faster table-driven coder was not built.

**Alignment.** No bytes match between two versions, so the byte matcher cannot find a moved tensor. Parsing safetensors,
ONNX and pickle would cover only those formats and only whole files. The signs of 32 consecutive numbers serve as the key instead.

**Wrong guess.** A plain running mean seemed enough for the scale. But header text read as float32 is about 10^30, and the
mean took thousands of numbers to recover: 2.5 KB for one 120-byte header, which ONNX would pay for each tensor. The mean
now falls quickly after four consecutive small samples.
