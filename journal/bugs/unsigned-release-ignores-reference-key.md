# The registry released an unsigned version to robots with a reference's key

**Found by.** An independent model's test.

**How it showed.** The push succeeded without `--force`, and the robots stalled.

**Cause.** A robot reported one flag, which covered only the keys of `[agent]`.

**Fix.** A robot without those reports the followed tags that have keys.

**Cost.** Those names, once in each session's report. A leader of release 4 drops them.

**Test.** `TestRegistryRefusesAnUnsignedVersionForTheKeyOfAReference`.
