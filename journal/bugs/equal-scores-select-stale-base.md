# Builds that tied were ranked by their digests

**Found by** an independent tester (a model), part: clients.

**How it showed.** Each of 11 builds rewrote another 1 MB of a file of constant size. Together they cost 48 MB.

**Cause.** All held versions were equally similar by their entries, and the lowest digest won, however old.

**Fix.** The order of [the nearest push](older-image-becomes-delta-base.md) breaks the tie.

**Cost.** None.

**Test.** `TestEachBuildIsADeltaAgainstThePreviousOne`.
