# A published pair of weights cost 70% more when it was trained again

**Found by** a developer (a model), who built the 34 published pairs anew.

**How it showed.** `weights-bf16-finetuned` cost 1,730,117 bytes instead of the published 1,016,586. Release 2 gives the same size for these inputs, so this is no regression.
The script's training is not reproducible. The other models were between 1.8% smaller and 0.14% larger than published, and all other pairs within 58 bytes.
Each of the 28 pairs without CUDA had exactly the size that release 2 gives.

**Cause.** Partly located. `shouldTranspose` selects the orientation of a matrix on a corner. With every choice inverted, the second bundle needs 570 KB instead of 1,259 KB,
but the float16 pair grows by 15%. Why one orientation costs so much more is unknown. Never abandoning the basis changes nothing.

**Open.** Encoding whole matrices in both orientations would select correctly, at about three times the encoding time. That was not tried.

**Test.** `TestKnownIssueCornerMisjudgesTheOrientationOfAMatrix`: a generated matrix whose sampled corner is unchanged costs 27,372 bytes instead of 3,464. It shows that a corner
can mislead, and not that the trained pair fails in this way. Another sample would change the choice for every model, so the encoder is unchanged.
