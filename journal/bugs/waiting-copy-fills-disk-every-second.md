# A waiting copy filled the disk every second

**Found by.** An independent model's test.

**How it showed.** A map that did not fit was written and deleted about once a second, and the application's writes failed.

**Cause.** Nothing compared its size with the free space, or delayed the next attempt.

**Fix.** The size is checked first, and leaves `--min-free` on the store's filesystem. A write that fails anyway is repeated after ten times its duration, at most a minute.

**Cost.** A copy that would fit only through compression waits.

**Test.** `TestCopyThatCannotFitIsNotBegun`.
