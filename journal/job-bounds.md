# Bounds of planning and encoding

**Problem.** 1,000 new files of 5 KB beside an unchanged file of 25 MB with a similar name put all nodes into an out-of-memory loop.
Each small file had the large one as its base, and bundles were filled by target bytes alone. The estimate of that bundle's memory
was right (about 100 GB), but the scheduler ran a job above its budget alone instead of refusing it.

## Work that follows from the input

| Option | Why not, or result |
|---|---|
| Drop a base that is far larger than its file | Loses splits: tiles cut from one map would be sent whole |
| Share one loaded base among the items of a bundle | Memory is bounded, but each item still indexes 25 MB, and each robot reads it for each item |
| **Two files may use all of an oversized base; the others get windows** | The base is chunked once, at 256 bytes so that a 5 KB file has anchors. 400 tiles cut from one file cost under 40 bytes each |

`TestWorkIsLinearInTheSizeOfBothTrees` counts the bytes that planning, encoding and decoding read.

No plan foresees a deflate stream that inflates a thousandfold, so the encoder measures each expansion and grows its reservation first.
If the memory is not free, the job returns to the queue: two jobs that waited for each other's memory would deadlock.

## After a node dies

- A marker file on the node's own disk is exact, but the next node takes the job at once and knows nothing. All three would die once.
- A count of starts in the metadata also counts duplicates: an offer times out after 2 minutes, and large jobs take longer.
- **Chosen:** a metadata record that names the process. The next node asks whether that process still runs. The record is written after
  250 ms, so small updates pay one read and no write.

Falling back to zstd after one death would send whole files to every site whenever a node loses power during a release. So the first
fallback keeps deltas and runs alone, and only the second reads no base. On a large node, it [later](pushed-build.md) came to exclude only other such jobs.

A watchdog on the heap was rejected: Go cannot attribute memory to a job, so a node that is large for other reasons would cache
fallbacks. The time limit counts 100 sleeps instead of one deadline, so a paused process does not exceed it.

## Format versions

With only the delta stream's version raised, agents still listed codec 2, failed to decode, and fell back to zstd without a word. A
version is now part of the codec ID, computed from the packages' constants, so nobody can forget it.
