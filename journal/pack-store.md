# Pack store

A push must end with every file fsynced on 2 nodes, at 300 MB/s or more. The planner reads ranges of files of any size
and needs each range verified. A commit checks 180,000 digests, which should take about a second.

Figures are from `go test -run '^$' -bench . ./internal/registry/packstore`: 3 nodes in one process, with HTTP/2 over
TLS on loopback, one etcd member and one ext4 disk. The 32-core machine was busy with other work (load average 20 to
70), so the figures are pessimistic and noisy.

## Large files

Only the last option was built; the others were rejected on paper.

| Option | Result |
|---|---|
| One pack per large file | Unbounded packs: copying one needs streaming, and a failed transfer restarts gigabytes |
| Extents keyed by (file digest, offset) | The digest is known only at EOF, so no pack can be uploaded before the file is spooled |
| 1 MiB chunks that are objects, plus a chunk list | Chosen |

With content-addressed chunks, packs upload while the file is still arriving, a range read is verified by SHA-256, and
a collector can move chunks without rewriting the list. The list is in the pack table and the index, so checking that
a file is complete reads no pack. The costs are hashing large files twice (SHA-256 was 4% of the ingest profile) and
one index entry per MiB. An interrupted upload or a collection can leave a list without some chunks; `FindMissing` and
`Confirm` report that object as missing.

## Compression level

The first version used zstd's default level on the guess that replication would be the bottleneck. The profile showed
55% of CPU time in the match finder and 11% in system calls. Writing the Go distribution (232 MB of sources and
binaries) with `-cpu 4` for all three nodes together, in alternating runs:

| Level | MB/s | Stored / input |
|---|---|---|
| Default | 54, 130, 146 | 0.315 |
| Fastest (chosen) | 125, 186, 198 | 0.332 |

The level costs 5% more disk and no uplink bytes, because bundles are compressed separately.

## Paused nodes

A fixed 2 s request timeout would also abort a healthy 16 MiB write to a busy disk, and would be paid by every request.
Instead, a request that takes over 250 ms triggers pings, and a ping that takes 1.5 s marks the node unresponsive until
a later ping succeeds. Refused connections do not mark a node: they cost nothing, and marking would leave packs
under-replicated just after a restart. Pings have no body, so HTTP/2 flow control cannot queue them behind uploads.

## Results

| Operation | Result | Level |
|---|---|---|
| Write the Go distribution, 32 cores | 234, 284, 239 MB/s at load average 68: below the target | Fastest |
| Write random 64 KiB objects; one random 256 MiB object | 460 MB/s; 391 MB/s | Default |
| Read the same three inputs from one goroutine, hashing them again | 145; 302; 270 MB/s | Default |
| Commit 64 KiB, then read it through another node | 15 ms | Fastest |
| `FindMissing`; `Confirm`, 180,000 digests | 0.58 s; 0.63 s | Default |
| `FindMissing`; `Confirm`, 1,800,000 digests | 12.2 s; 10.9 s | Default |

The lookup benchmark uses 64-byte objects, so it has few packs and measures the index rather than the replica checks.
Ten times the digests took 17 to 21 times as long. About half of that time is in Pebble seeks on one goroutine;
large lookups now use 4 iterators, whose gain has not been measured.
