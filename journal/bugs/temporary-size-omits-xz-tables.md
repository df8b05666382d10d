# A robot did not reserve the temporary files of xz and archives

**Found by** a developer (a model), by reading.

**Cause.** The estimate follows from the recipe, but only the encoder knows the streams, their compressor settings and their nesting.

**Fix.** The encoder estimates those files for each bundle, and its descriptor states the size. The robot adds the two largest that it knows, because the memory budget rarely admits more such decoders at once. If a descriptor arrives after the reservation and the disk fills, the next attempt counts it, and frees or reports that space.

**Cost.** A nearly full robot may wait for space that a second decoder would not have needed.

**Test.** `TestReportStatesTheTemporaryFilesOfDecoding`, `TestEstimateCountsTheTemporaryFilesOfDescriptors`.
