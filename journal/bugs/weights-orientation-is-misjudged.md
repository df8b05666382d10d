# A published pair of weights cost 70% more when it was trained again

**Found by** a developer (a model), who built the 34 published pairs anew.

**How it showed.** `weights-bf16-finetuned` cost 1,730,117 bytes instead of the published 1,016,586. Release 2 gives the same size for these inputs, so this is no regression.
The script's training is not reproducible. The other models were between 1.8% smaller and 0.14% larger than published, and all other pairs within 58 bytes.
Each of the 28 pairs without CUDA had exactly the size that release 2 gives.

**Cause.** Partly located. `shouldTranspose` selects the orientation of a matrix on a corner. With every choice inverted, the second bundle needs 570 KB instead of 1,259 KB,
but the float16 pair grows by 15%. Why one orientation costs so much more is unknown. Never abandoning the basis changes nothing.

**Fix.** The sample now has every fourth row and eight bands of columns, instead of a corner. A sample can still miss the changes, so the encoder also compares each matrix's real size
with what the sample suggested for the worse orientation. If it is over 1/16 larger, the other orientation is tried in full, and all matrices are encoded again if that wins.
Encoding every matrix both ways would have tripled the time. On 11 trained pairs, sizes moved by -0.11% to +0.03%, and the encoding time stayed within the noise.

**Not shown.** The expensive training run could not be reproduced: a new one cost 1,012,920 bytes before the fix. So it is an inference that the correction catches that pair, from its 2.2 times
larger bundle, and why one orientation cost so much remains unknown.

**Second fix.** A sweep over random mixes of low-rank updates, factors and frozen rows compared the result with both orientations. In 12 of 150 matrices it was 1.2 to 25 times the better one.
All were over twice as wide as tall, which excluded them from the sample. Wide matrices with 32 rows or more are now sampled too, which adds about an eighth to their encoding time. No result of 200 is then an eighth above the better orientation.

**Test.** `TestSelectedOrientationIsNearlyTheBest`, and `TestMatrixGetsItsShorterOrientation`, with a matrix whose corner is unchanged (27,372 bytes instead of 3,464 before), and one whose sampled bands are.
