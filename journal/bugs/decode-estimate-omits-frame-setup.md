# The decode estimate omitted the setup of each frame

**Found by.** It was a known issue.

**How it showed.** A changed file with 100,000 tiny zstd frames took about 40 s longer to decode than planned.

**Cause.** The estimate counted only plain bytes.

**Fix.** It adds 0.4 ms for each expanded frame, which is that delay divided by the frame count.

**Cost.** The encoder may select a larger delta that decodes faster.

**Test.** `TestDecodeTimeIncludesTheSetupOfEachFrame`.
