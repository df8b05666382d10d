# Many small zstd frames stalled an encoder

**Found by** an independent tester (a model).

**Symptom.** 120,000 zstd frames in 16 MB took 176 CPU seconds, which no cancellation or time limit could end.

**Cause.** `container.Expand` had no context. It tried every compressor setting on every frame, and each attempt allocates the setting's tables: 33 MB in all for a frame of 300 plain bytes.

**Fix.** It checks its context before each stream. On frames of up to 4 KiB, a setting that has fitted none of the last 256 is tried only on every 256th.
Leaving such frames compressed was rejected, because that costs uplink bytes.

**Cost.** Where the compressor changes within a file, up to 255 small frames have longer records. Each frame still takes about 0.4 ms to encode and to decode,
and the estimate of the decode time omits that. 3,400 frames of an unknown compressor took 1.3 ms each, against 4 ms before.

**Test.** `TestWorkForManySmallFramesIsBoundedAndCancelable`.
