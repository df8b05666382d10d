# Confirming a push: less, and earlier

## Problem

A push is acknowledged only on replicas that were just read. Release 3 read every pack of the version whole, after the upload. For the 12 GB image that is 3.9 GB even for one changed
file, and it grows with history: a pack stays in use while one of its files does. The stages also ran in sequence: verifying cached layers (3.8 GB), sending 180,000 digests (5.3 MB), the upload, and the reads.

## Reading less

| Option | Consequence |
|---|---|
| Remember that a replica was intact for some minutes | The fastest, but it reopens the window in which a push is acknowledged on corrupt replicas |
| Compare a checksum of the ranges between two replicas | No decompression, but replicas that were copied from one damaged source agree |
| Read the table and the referenced chunks, and verify each by its digest (chosen) | Decompression and SHA-256 run at 480 MB/s a core, or 25 CPU seconds for the image |
| In addition, remember the CRC-32C of each verified chunk (chosen) | The bytes still come from the disk at each push; only their expected value is remembered. It takes up to 17 MB |

The request names only offsets, because the holder must read the table anyway: a replica with a damaged table is useless once the index is lost. A node of release 3 ignores the offsets and reads the
whole pack. After any failure the holder also reads it whole, so that one function decides what is damage. A pack of which 92% is needed is read whole at once.

Unchanged chunks of a large file are no longer stored again. That asks a holder, and not only the index: otherwise the upload that should replace a corrupt chunk would skip it forever.
Limited tokens do not skip, because the time would show what other repositories store.

## Reading earlier

The reads must start before the client knows its version, because flattening 200,000 entries takes about as long as reading them from a fast disk.

| Option | Consequence |
|---|---|
| Send the digests of each layer when its listing is ready | 5.3 MB again, and it reads files that later layers remove |
| Start when the pages are uploaded | It overlaps only the upload, which one changed file does not have |
| Guess: read the tag's version, or the repository's latest, under the commit's request ID (chosen) | A wrong guess wastes reads until the push ends or finds half of its bytes missing |

Holders already remembered which files had passed for a request ID, so that a commit could continue on another node. They now remember chunks, and hold a lock for each request and file.
Without it, the commit catches up with the guess and then reads every remaining pack a second time beside it. The client takes a new ID if the early reads ended over a minute ago.
A client cannot see that it was paused before the preparation's answer, or that its commit was delayed, so reads of any age could count. A holder therefore forgets a read after 5 minutes without a use (`TestReadsOfAnIdleRequestExpire`).

The client asks for its 3,000 pages first, and only for the files of the missing ones. An interrupted push leaves pages without their files; the commit then reports those, and the client asks for everything.
Cached layers are verified beside all of this, and the commit waits for them.

## Requests that a load balancer ends

A batch is one request, so under a limit of 30 s a large file never arrived. After two interrupted attempts, the push sends pieces of 2 MiB, and large files as chunks that a node joins.
That is not the default, because each piece is a pack, and joining reads and hashes the file again.

## Measurements

[The benchmarks](../docs/benchmarks/registry.md#pushes) have the figures. Reading less accounts for all of the gain after many builds, and for none on a fresh registry, whose packs are wholly referenced.
Reading earlier, the shorter list of digests and the concurrent checks were measured only together.

Three nodes that share one disk need 5 s to read their replicas, which is now nearly all of a small push. Release 3 added about 2 s to that, not the 4 s that a loaded machine had suggested.

The typical build takes 0.65 of release 3's time by the medians, and the target was half. On that loaded machine the replicas took 3 s to read and no longer add to it. What remains is in sequence: scanning the new
layers, flattening, inflating those layers again for the upload, and the commit's walk and lookup of 190,000 objects. Not tried: keeping new files from the scan, and looking up only the objects that the early check lacked.

## Two replicas instead of three

All three holders read every pack, although the commit waited for two. Each pack now has two primary replicas, in rendezvous order, so that a preparation and its commit agree. A node that has finished its own
reads the others' from the end, which replaces a hedging timeout. The reads took 3.6 and 4.2 s instead of 5.3 s twice; two thirds would be 3.5 s. The results of a node that fails meanwhile are discarded.
