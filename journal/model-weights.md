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

## Version 3: rows, ranks, precisions and integers

**Problem.** On trained models, version 2 paid in full for changes that have few degrees of freedom. A frozen backbone exported to ONNX
cost 11.7 MB, because folding multiplies each row by a new factor. A merged rank-8 adapter cost as much. A float16 copy beside its
float32 original cost a second fine-tune, and int8 went through the general codec at 0.6 MB/s.

The pairs are from `scripts/make_model_pairs.py`: models trained for 300 steps and fine-tuned for 60. Sizes are bytes of
`wisp-lab delta`. Constants were chosen on the ResNet only. CPU times are from a machine at a load of 70 to 140, so only their ratios count.

| Pair | Release 1 | Version 3 | Ratio | What gains |
|---|--:|--:|--:|---|
| ResNet, head only, ONNX float16 | 11,718,682 | 1,140,627 | 0.10 | Row factor |
| The same, float32 | 29,896,142 | 1,208,168 | 0.04 | Row factor |
| ResNet, rank 8, float16 | 11,741,663 | 2,340,438 | 0.20 | Basis |
| The same, float32 checkpoint | 29,950,277 | 2,137,035 | 0.07 | Basis, inferred shapes |
| ResNet, AdamW 1e-4, float16 | 12,771,640 | 11,070,487 | 0.87 | Basis, kernels |
| ResNet, AdamW 1e-5, float16 | 9,273,121 | 7,086,088 | 0.76 | Basis, kernels |
| ResNet, SGD, float16 | 11,687,404 | 9,564,895 | 0.82 | Basis, kernels |
| ResNet, AdamW 1e-5, ONNX float16 | 12,471,046 | 7,073,182 | 0.57 | All three |
| The same as float32 and float16 files | 36,758,033 | 25,284,549 | 0.69 | The copy costs 1,766 bytes |
| ResNet, AdamW 1e-4, ONNX int8 | 3,827,186 | 2,706,490 | 0.71 | Decodes in 3.1 s instead of 17.3; float16 takes 4.4 |

**One mechanism for low rank and for correlated rows.** Explicit factors of rank r need a decomposition in the encoder and a choice
of r, and gain nothing on a full fine-tune, whose spectrum decays slowly. A covariance that both sides learn needs a Cholesky
update in the decoder, which must then be bit-exact. Instead, each row's prediction error joins a basis, and later rows send
their coordinates. After r rows, the basis spans a rank-r change, and further rows average out its rounding noise. The decoder only adds
vectors, and skips those with a zero coefficient. On the synthetic rank-8 case this takes 133,384 bytes, against 122,087 with the true factors.
On the AdamW 1e-5 pair, the computed length under a learned row covariance is 7,221,276 bytes; the kernel term takes version 3 below that.

The basis is only nearly orthogonal, because coefficients are rounded. Plain projections would lose the 20 bits of a float32
adapter, so the encoder keeps a Cholesky factor and rounds from the last term to the first.

**Shapes: headers, with inference as the fallback.** The earlier decision against parsing was wrong once rows mattered. Finding
unknown bounds and a row length together needs a search over phases and lengths. With bounds from the header, only the divisors of the count remain.
Inference found all 21 shapes of the float32 checkpoint.

**What failed.**
- Weighted least squares (a scale for each column, and the inverse correlation of a kernel) changed four samples by -0.1%, 0.0%, -0.5% and
  +1.5%. Removed.
- Doubling or halving any rate or the step size changed the fine-tunes by at most 0.3%.
- A base that differs only in its last bit cost 3.1 bits for each number instead of 1.1. I blamed the scale, which is absolute while those
  errors grow with the spacing, and added a flag for it. The main cause was the shape: among sparse errors, rows of 8 often have none,
  and so looked infinitely cheap. The estimate now has the rounding variance as its floor.
- Three inner products for each basis element made encoding 8 times as slow as in version 2. The newest vector's products follow from the
  coordinates, and four vectors at a time hide the latency of the sums.

**Cost.** A full fine-tune decodes about 2.5 to 3 times more slowly than in version 2, and encodes 4 to 5 times more slowly. Pieces of 3 MiB
let the link start after the first, and use all cores.

## Tall and square matrices

On the held-out models, full float16 fine-tunes were 0.84, 0.90 and 0.93 of release 1, against a target of 0.85. Their matrices
have at least as many rows as columns, so sending coordinates costs most of what they save. A vision transformer joined the tuning set.

Bits for each number, of single float16 matrices, with real bitstreams:

| Matrix | By rows | By columns | Learned covariance |
|---|--:|--:|--:|
| ResNet, SGD, 512 x 2304 | 7.32 | 7.91 | 7.27 |
| ResNet, SGD, 512 x 256 | 7.85 | 7.57 | 7.39 |
| Vision transformer, AdamW 1e-4, 1344 x 448 | 5.30 | 4.84 | 5.58 |
| The same, 448 x 1344 | 4.64 | 4.71 | 4.53 |
| The same, 448 x 448 | 5.49 | 6.11 | 5.81 |

- **A covariance that both sides learn** sends no coordinates: each number is predicted from the earlier ones of its row, by an LDL factor with
  one rank-1 update for each row. I expected 5%. It gained 2% at best over the better orientation, and lost up to 15%. Priors from 0.1 to 4 rows for each column, other
  row weights, and taking the scale from the factor's diagonal did not change that. On eight matrices of the held-out models it gained 0 to 4%. Not kept.
- **Coding by columns** is chosen. Alone, it gains 11%, 15% and 8% on the vision transformer's two fine-tunes and its adapter, and 3.6% to 9% on the held-out
  transformer's 16-bit pairs. Encoding both orientations in full gains at most 0.5% more than a corner with a sixteenth of the numbers, and doubles the encoding time.
- A basis of 3/4 of the row length, instead of 1/2, changed at most 0.2%.
- One held-out pair seemed to lose 1.8%, so I added a margin in favor of rows. The pair had only been trained again on another processor. Removed.

**Missed.** The held-out fine-tunes are now 0.79, 0.87 and 0.93. What remains of the last two looks like independent noise to both methods.
