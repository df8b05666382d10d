# Small files that took each other's names were sent whole

**Found by** an independent tester (a model), part: clients.

**How it showed.** 300 numbered files of 20 KB each got the next number, in their name and header. That cost 6 MB instead of 3 KB.

**Cause.** A file below 64 KiB was never compared with the base at its path, however many had changed.

**Fix.** If such files total 128 KiB, up to 16 are compared. If one of those is unlike its base, all are, and the dissimilar ones are searched for.

**Cost.** Up to 32 small reads for an ordinary plan.

**Test.** `TestRenumberedSmallFilesFindTheirBases`.
