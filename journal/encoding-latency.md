# The registry's share of an update's latency

**Problem.** After a push, sites wait until the plan and its bundles are encoded. On 8 idle cores, a build with edited C++, Go and Python took 1.93 s
(`BenchmarkEncodeUpdates`), of which the plan was 0.15 s and each durable record 0.015 s. The rest was one Go executable of 20 MB with zlib debug sections.

| Step of that file | Before, ms | After, ms | Change |
|---|--:|--:|---|
| Read base and target | 119 | 42 | Both at once, and 4 chunks of each at once |
| Expand the streams | 598 | 465 | Both sides are measured at once, and large streams are analyzed at once |
| Align | 411 | 292 | Four tasks build the index, each for a range of hashes, so its content is the same: 87 instead of 193 ms for 30 MB |
| Encode, while the verifier follows | 594 | 547 | None |

One run each. The files of a bundle are now also aligned at once. The build then took 1.6 to 1.7 s, and one with only C++ 1.1 to 1.2 s instead of 1.39 s.

| Option | Why not |
|---|---|
| Delta bundles of 8 MiB instead of 16 | The C++ build took 0.71 s instead of 1.19 s, but both builds cost 1 to 2% more bytes, and more descriptors, because libraries no longer share a model |
| Expand without measuring first | It would save about 130 ms, but the measurement is what reserves the memory of a decompression bomb |
| Move the tag only after encoding | It hides the time in the push |

## Duplicated jobs

A cuBLAS update saturated three nodes that shared 8 cores and a disk, until they missed pings of 1.5 s. Each caller then gave its running jobs to the next
node, so most large bundles were encoded three times: 724 CPU seconds and 117 s. A caller now tries for 3 s to rejoin a job that has run for
longer than that. The next run encoded each of the 52 bundles once, in 508 CPU seconds and 86 s. It logged no loss of quorum, so its stalls may have been shorter too.
