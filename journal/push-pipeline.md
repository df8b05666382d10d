# Push pipeline: two passes and cached layer listings

## Problem

A push must upload only missing files, but a file's digest is known only after its layer is decompressed, and a gzip
layer has no random access. Targets for the 12 GB image: 2 minutes for its first push, 20 s for a 3% build.

## Options

Only the last was built, so the others have no figures.

| Option | Consequence |
|---|---|
| Unpack to a temporary store, then upload | Needs 12 GB of disk on each build machine |
| Upload during the scan | One pass, but uploads files that a later layer deletes, such as build secrets, and content whose layer is not verified yet |
| Scan, flatten, then read again the layers that hold missing files | Decompresses new layers twice; needs no content store |

A layer's listing is cached under its blob digest, size and diff ID. A key of the diff ID alone would accept a config
that names the wrong layer. A cache hit still hashes the local blob, so a damaged source fails the same way with and
without the cache.

## Measurements

`wisp push oci:CORPUS:TAG app:x --json` against `wisp cluster up` on the same 32-core machine, which other work kept at
a load average of 45 to 68. Sources were generated by `wisp-lab` and were probably in the page cache.

| Push | 1.2 GB image, 3 nodes, three runs | 12 GB image, 1 node, one run |
|---|---|---|
| First push | 11.6, 9.3, 10.7 s; 451 MB uploaded | 69.9 s, of which the scan is 15.8 s; 3,611 MB uploaded |
| All code rebuilt (49 MB; 302 MB of new files) | 1.4, 1.4, 1.4 s; 22 MB | 4.7 s; 132 MB |
| Incompressible files added (30 MB; 300 MB) | 1.0, 1.5, 1.2 s; 30.01 MB | 4.8 s; 300.04 MB |
| Unchanged, with the cache | 0.6, 0.7, 0.7 s | 2.7 s |
| Unchanged, empty cache | 3.2, 3.6, 3.2 s | not run |
| Client's peak RSS in the first push | 790, 732, 1,052 MiB | 1,092 MiB |
| Highest peak RSS of a node | 731, 741, 696 MiB | 600 MiB |

The cache by itself cuts scanning and flattening the 12 GB image from 17.4 s to 1.9 s, and from 102 to 9 CPU seconds.

## A build machine without a cache

A fresh CI runner took 28 s and 103 CPU seconds for a 3% build. At 400 MB/s of inflation and 1.17 GB/s of SHA-256 per core,
the bound is 30 s for inflating plus 24 s for hashing blobs, archives and files. The figures below are for the image of
177,230 files on 8 cores that the registry shared. The load average was 130 to 360, and CPU times varied with it.

| Change | Wall, s | CPU, s |
|---|---|---|
| `deflate.CopyGzip` instead of the library, and large layers first | 18.3 under `perf` | 87, of which 40% inflation and 35% SHA-256 |
| The same with access points (below), later runs | 11.9-13.8 | 51-59 |
| Listings from the registry | 3.2-5.2 | 8-12 |

The scan is near its bound, which two cores cannot fit into 20 s. So the registry keeps listings. A forged listing would put
foreign files into another pusher's image, and a listing names files that later layers delete.

| Option | Consequence |
|---|---|
| The registry computes listings | It never receives the layers of a `wisp push` |
| Any push token may store one | A developer's token could alter a release, even after its revocation |
| References into an earlier manifest | Smaller uploads, but the client loads several manifests, which retention may delete |
| Name and AES-GCM key derive from the token and the layer (chosen) | The registry stores opaque bytes; a new token starts without listings |

A listing is about 0.2% of a layer, but a squashed image would upload all of it for a one-file change and never reuse it.
So a listing above 5% of the push's upload waits until its layer is requested a second time.

## Other sources

One run each, one registry node, no local cache:

| 12 GB source | New data | Wall, s | CPU, s |
|---|---|--:|--:|
| `oci-archive:` with the registry's listings | 46 MB | 3.2 | 8 |
| `docker-archive:` of uncompressed layers, without listings | 300 MB | 9.6 | 28 |
| `rootfs:`, a mounted image | 300 MB | 9.8 | 23 |
| One gzip layer, inflated twice | 300 MB at its end | 61.4 | 82 |
| One gzip layer, with access points | the same | 34.8 | 38 |

The scan now records the inflater's state every 32 MiB, and the second pass resumes there. One gzip layer still misses the
target, because its first inflation is serial. Speculative parallel inflation was not tried.

## Batches

Each batch is durable by itself, so resumption and failover need no session: the next attempt asks what is missing.
Small batches lose less at an interruption, but each costs at least one pack record in etcd. A push aims at 32 batches
of 2 to 32 MiB, of which 6 are sent at once, while [up to 24 are compressed or synced](push-to-start.md#changes-that-followed).

## Open

- A zstd layer, or a gzip layer whose listing was cached, has no access points.
- A large file is one request and restarts from its first byte, unless it is [interrupted twice](push-confirmation.md).
- `docker://` downloads a new layer twice. A bounded spool of missing files, filled through `Importer.Files`, would
  remove the second pass for ordinary builds.
- Client memory is bounded by concurrency, not by image size, but 1 GiB is high. Batch buffers are not pooled.
- All batches go through one node. The upload phase moved 230 MB/s of file content and was not profiled.
