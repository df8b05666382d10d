# A resumed adoption failed although its image fitted

**Found by** an independent tester (a model), in the part "late fixes". It was a regression of 222038c.

**How it showed.** `wisp adopt` was stopped for 63 s within a large file, and then reported too little space on an otherwise idle disk.

**Cause.** It deducted only complete files from its reservation, so the renewed reservation counted the written part twice.

**Fix.** It deducts the bytes as it writes them, at no cost.

**Tests.** `TestAdoptionDeductsAnUnfinishedFileFromItsReservation`, `TestAdoptionCountsAnUnfinishedFileWithoutItsHoles`.
