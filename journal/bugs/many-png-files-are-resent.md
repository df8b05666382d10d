# Many well-compressed PNG files were sent whole

**Found by** an independent tester (a model), part: content.

**How it showed.** One changed pixel in each of 40 maps cost 3.2 MB. Eight maps cost 1 KB.

**Cause.** Files were grouped by their compressed size, so all shared one bundle and its budget for expansion.

**Fix.** The plan measures the expanded size of each changed PNG, NumPy, gzip, zip, zstd or LZ4 file, by its extension, and counts it so that a full
bundle stays within the budget. The case costs 3.5 KB.

**Cost.** The plan inflates each such file once.

**Test.** `TestBundleOfWellCompressedFilesFitsTheExpansionBudget`.
