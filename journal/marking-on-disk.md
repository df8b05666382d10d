# Marking on disk

## Problem

A collection kept a Go map of every referenced digest: 54 to 84 bytes an object, so 11 to 17 GB for 200 million on a node of 8 GiB. The walker's visited pages,
`fsck`, backups and the list of the OCI layers' files had maps or slices of the same kind. For every 128 MiB of live bytes, a collection also listed
all versions, robots and leases, and read every layer recipe again.

## Options

| Option | 200 million objects | Verdict |
|---|---|---|
| Spill whole digests to 256 partitions, and join them with the index | 6.6 GB of files without duplicates, and a scan of the 20 GB index | Not built. Safety would depend on the index being complete during the scan |
| A temporary Pebble database | 10 CPU µs an object in the pack index, so 35 minutes | Not built |
| A Bloom filter in memory | 400 MB at 16 bits | Not built. It cannot tell a first copy from a duplicate, and keeps 0.05% of the garbage |
| **Sorted runs of 62-bit hashes** | 1.6 GB of files | Chosen |

A mark may be too generous, so it needs no whole digest. With 62 bits, one garbage object in 20 billion survives a run. The hash has a random seed: with a prefix of the digest,
anyone who pushes could make two files collide, and their pack would be rewritten in every run.

`BenchmarkMarkAndCount` marks 200 million digests and looks each up once, in 134 CPU seconds and with a peak RSS of 303 MiB (one run).

Two things needed more than the hashes:

- A pack whose table is lost may hold any object, so its removal needs the list of all marked digests. That rare case walks the roots again, with the repacker as the sink.
- The file is on a disk that may return wrong bytes, and a lost mark deletes data. Each block of 8 KiB has its CRC-32C in memory.

## The walk

The first estimate counted only distinct objects. But a page has 128 entries, and one changed file rewrites it, so the history has over a billion references. Spilling each
would write about ten times the set. A cache of the recent digests removes them, but only if neighbors are similar: etcd's order, by digest, is random in time. Versions are now
walked by repository and age, 16 at a time. The same cache bounds the visited pages. It is exact about what it holds, so an eviction only repeats work.

`fsck` needs no marks at all. With the caches alone it reads a file again after an eviction, and counts it again.

## Roots after condemning

| Roots | Before | Now |
|---|---|---|
| Versions | Listed and hashed | A mirror, synchronized after the generation's increment |
| Robots, leases, OCI parents | Listed | Not listed. Their references were never guarded by the generation, and matter only for versions deleted by hand, which a table lists |
| Layer recipes | All read | Only new ones are read |
| Records of plans and OCI blobs | Listed | Listed, but for batches of 1 GiB instead of 128 MiB |

Listing by modification revision was rejected: etcd still reads every value, and a cluster that has lost writes reuses revisions. The mirror already handles that for the catalog.
Batches of 4 GiB were proposed. A push uploads again whatever it needs of a condemned batch, so 1 GiB is the compromise. It was not measured by itself.
