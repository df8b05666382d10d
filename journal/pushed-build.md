# From a push until its plans and bundles are ready

## Problem

With 20,000 sites on 60 versions, nothing was sent for 10 s after a push of 200 KB, against a limit of about 1 s. The core nodes' profile showed garbage collection for a third of
their CPU time. Separately, the plan and the bundles of a typical 12 GB build followed its upload [strictly in sequence](push-to-start.md#what-stands-in-the-way), for 5.7 s.

## Method

Real nodes ran as processes with the timers of `scripts/trace_update.py`, and their data in memory. A client pushed the build, sent each distinct offer of the fleet as a plan request, and requested
all descriptors. There were no sessions, so the nodes' heaps were small, and precomputation knew only the tag's previous version. Everything shared 12 cores of a machine whose load was 30 to 250:
**the times show only the order of events and large ratios; counts, CPU time and allocations are reliable.** "Before" is 64c009ad. "After" includes the changes of other components until then.

## 60 versions

Five nodes with `GOMAXPROCS=8`, the small corpus with `add-tags.sh`, and the 1,379 distinct offers of 20,000 sites, which draw their versions by Zipf's law. Three runs each, alternately.

| | Before | After |
|---|--:|--:|
| Bundles encoded | 125, 141, 146 | 6 |
| Distinct plans that sites got; plans built | 242; 456 to 511 | 60; 435 to 446 |
| CPU seconds of the nodes | 120, 130, 148 | 24, 25, 26 |
| Allocated, GB | 45 to 51 | 6.7 to 7.0 |
| Seconds until half of the sites have all descriptors | 13.1, 13.8, 14.7 | 3.7, 4.9, 4.9 |
| The same for 99% | 16.3, 16.8, 20.3 | 3.7, 5.0, 5.3 |
| The same with a node killed after 1.5 s, one run | 24.2 | 5.8 |
| Mean bytes of a site | 205,199 | 205,197 |

**The cause was a useless base.** The new random file `random-1/aa` has the name of `version-N/aa`, which each version has with other random content. A name alone gives a file a base, because even an unrelated
text trains the models. The file shared its bundle with 5 MB of changed code, so that code was encoded once for each version. Any incompressible file with a recurring name, such as a key, a signature or a part of a split archive, does that.

**Wrong guess:** that the plans waited for garbage collection, locks or metadata. The first changes removed a third of the allocations and did not shorten this release at all (p99 of 22.2 and 23.9 s).
They were made on the medium corpus with a build of code alone, which has no such file. Only the list of encoded bundles showed the cause.

| Change | Its own gain, in single runs |
|---|---|
| An incompressible file without streams keeps no base that only its name suggested, if they share no chunk of 256 bytes and no sketch value. It keeps its position in the bundle | 114 to 6 bundles, 119 to 25 CPU seconds, 34 to 7 GB. This step also included the next row's stricter rule, and the shared packs |
| A node counts as slow for jobs only after four transfers, none of them above 32 MB/s in 10 s. A node joins a running computation of a key, and reads its record first | With code alone, 15 bundles were encoded 21 and 23 times before. A first rule, four slow transfers in a row, still left 18. The later runs, of the other builds, had no duplicate without a killed node |
| A recipe whose paths are all in its first base is not compared with a diff of the whole manifests. zstd encoders for small blocks are smaller and pooled. Manifest pages are cached | With code alone: 22.3 to 13.2 GB and 68 to 59 CPU seconds, together with the previous row |
| Sites that wait for one plan share its reads and signatures, and no longer wake up every 100 ms | Not measured. The timers alone were 11 of the fleet profile's 250 CPU seconds, and signing 2 |
| Tags that move together share one listing of offers | Not measured. The listings were 4 CPU seconds there |
| While a node writes two packs, further small results share the next. The reads of a job's start, and those of its commit, each share one round trip | Not separable under this load |
| A job that was lost with one node reserves half of a large node's memory, instead of running alone | Not measured. It still excludes other such jobs, so a second death lowers the tier of no innocent one |

On 20,000 emulated sites and separate machines, the first bytes then left after 3.0 s instead of 10, with a core node killed at 1.5 s. That was one run.

## The 12 GB build

Three nodes with `GOMAXPROCS=4`. Two thirds of the sites hold the previous build, the others the one before, so there are two plans of 33 bundles. Three runs each, alternately.

| | Before | After |
|---|--:|--:|
| CPU seconds of the nodes, with the upload | 85, 87, 89 | 76, 78, 82 |
| Allocated, GB | 26.6 to 26.9 | 22.2 to 22.3 |
| Seconds of the push | 5.5, 7.6, 8.3 | 6.1, 6.2, 13.2 |
| From its start until both plans have all bundles | 16.1, 23.5, 28.2 | 12.9, 16.5, 27.7 |
| A site that holds both builds, one run: CPU seconds; seconds from the start | 84; 19.3 | 72; 16.0 |
| Largest RSS, GB | 1.2 | 2.6 to 2.9. The nodes' new allowance for bursts of allocation is the likely cause; that was not separated |
| Bytes of every plan | | Equal |

| Change | Its own gain |
|---|---|
| During the upload, nodes read the summaries that the most frequent plan needs: those of the bases at once, and those of the 256 largest changed files as they arrive | The search for bases took 0.2 instead of 1.2 s, and the plan 1.0 instead of 1.6. In a run whose notice came only 0.7 s before the last file, the search still took 0.7 s |
| A file of 16 to 64 MiB fills a bundle alone, so its key follows from that file and its base. It is encoded when it arrives | All four Go programs had the keys of the later plan, and started 1.1 to 1.6 s before it was recorded. With the previous and the next row, the last bundle followed the push by 3.3 instead of 5.6 s, but the push took 5.4 instead of 3.7 s on the same 12 cores |
| The next job of a full node is offered to the others every 50 ms, and the largest deltas rank first, also on demand | The nodes finished within 0.7 s of each other instead of 2.4, and the 20 MB program started in the first round instead of 4.7 s later |
| The next common plan is built, and fills free workers, while the bundles of the previous one are encoded. The plan from the tag's previous version comes after all of them | Not measured: it needs sessions |
| Background modelling stays suspended while a job of an update runs, and from the notice of an upload. It resumed 3 s after such a job's start | Not measured |
| A base's index is sorted in two steps that each fit a cache, and its tasks divide the base instead of each scanning all of it. Its content is the same | `BenchmarkIndex` on one core: 7 MB in 23 to 28 ms instead of 58, and 48 MB in 87 to 99 instead of 204 to 306. Below 2 MB, no change |
| Whole chunks are decoded into pooled buffers, inflated streams are allocated once, and headers are searched 7 bytes at a time | Together with the index: 14.8 to 13.0 GB, and 45.1 and 48.7 to 43.4 and 47.5 CPU seconds for one plan |

## Not built

| Option | Why not |
|---|---|
| Verify a delta against the base that the encoder holds | It would save an estimated 3% of the CPU time, but the second read is what detects an encoder that has damaged its base |
| Select the bases on one node, or stop at the first useful file | The nodes read at the same time, so it saves CPU time and no latency. The next build would find no summaries in two of three caches |
| Notify the planner before the manifests are validated | It would start 0.5 s sooner, on input that its cache does not validate |
| A bundle of its own for each weakly matched file | It costs descriptors and shared models, and leaves one part for each version |

## What stands in the way

| Obstacle | Measurement |
|---|---|
| A recipe names its bases' manifests, and a second base stays in the key if it may help | 435 plans are built for 60 results. That is 4.6 of 24 CPU seconds, and their records and requests are most of the rest; the bundles are about 3. Rare plans share the cores with the popular bundles |
| A small file that differs in every version, at the same path, still makes its bundle distinct | Not measured. Up to 16 MiB of other deltas are then encoded for each version |
| The encoders' profile is flat | Of about 30 CPU seconds for 379 MB, coding and its verification take 8.4, reading and hashing about 5, and no other step over 3. Two plans on 12 cores need 5 s |
| With several bases and cold caches, every node reads all versions of the changed files before it knows the plan's key | 4.4 CPU seconds on each, and 1.8 to 3 s on 4 cores. A fast upload hides little of it: the notice and the manifests arrived 1.5 s after the pages, and 0.7 s before the last file |
