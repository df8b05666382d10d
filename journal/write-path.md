# The robot's write path

## Problem

Release 3 had three gaps, found with `perf`, `/sys/block/DEVICE/stat` and a thread that calls `fdatasync` at 10 Hz.

- A first pull of 180,000 small files took 5.5 to 6.2 times the CPU time of `tar -x` and `sha256sum`, and wrote 3.3 times the bytes.
- A batch left up to 256 MB dirty and then called `syncfs`. On a disk like eMMC, the application's `fdatasync` took up to 1.2 s.
- A robot that filled another hashed every byte twice, and so did the receiver. Two encoders held a 1 Gbps link to a third of its rate.

`scripts/measure_robot_writes.py` measures all three. [The benchmarks](../docs/benchmarks/robots.md#a-robots-writes) have the final figures. The
figures here are single runs on a machine with a load average of 100 to 300, so counts are more reliable than seconds.

## Small files

| Step, 180,000 files | CPU s (tar: 6.2 to 6.5) | Written MB (tar: 1,177) | Flushes |
|---|--:|--:|--:|
| Before | 34.9 | 3,857 | 567 |
| Descriptors instead of package `os`, commits that grow, renames in digest order | 30.6 | 3,122 | 461 |
| The same, with stubs in an image (under `perf`) | 16.6 | 1,493 | 295 |

- **Commits that grow.** Each rename changes one block of a shard directory. A commit of 8,192 objects therefore rewrote 8,192 blocks, twice with the journal, once
  the directories had that many. A batch now commits when it has staged as many files as it has committed, or a quarter of the bytes. The cost is that a crash
  loses more decoding, up to half of the files; it loses no download, because segments are stored separately. With 800,000 files the ratios were 2.47 and 1.28.
- **Rejected: final names before the sync.** A prototype that synced a list of digests and then created the files in place needed 8 system calls instead of 12, and no rename, which is
  17% of the remaining CPU time. But a name would no longer prove its content, and every reader would depend on a recovery step. The target did not need it, so there is
  still nothing to recover: an unfinished batch is a directory that the next collection deletes.
- **Wrong guess:** renames in digest order would visit the inode table at random, and so rewrite it many times in a large batch. Sorting small files in memory before their creation would
  prevent that. The run with 800,000 files did not show it, so that was not built. It may explain the ratio of 1.38 at 1.8 million files.

Of what remains, two thirds are in the kernel. Scans of directory blocks are 10%. **Rejected:** names of 31 bytes for staged files put a third as many in a block, and cut the scans to 6%. In three pairs of
concurrent runs, that saved 1 to 3% of the CPU time, but wrote 1,593 to 1,692 MB instead of 1,356 to 1,410, far more than the larger directories explain.
With the short names, three runs of 180,000 files had CPU ratios of 2.34, 2.63 and 2.70, and byte ratios of 1.20 to 1.26. 1.8 million files were not run again.
The shares in one profile: creation and write 33%, the rename with its open and flag 25%, and the lookups before the commit and before the image is ready 10%. So staging itself is the gap to the
target. An empty store could get whole shard directories with 256 renames, which by those shares would give a ratio of about 2.2. It was not built: it allows only one commit, so a crash would lose all of a first pull's decoding.

## Pacing

| Option | Defect |
|---|---|
| `IOWeight`, `io.max` | JetPack 6 has neither BFQ, iocost nor the throttle |
| A fixed 50 MB/s (a prototype: 97 ms) | Slows NVMe, and is too much for an SD card |
| `syncfs` after every few MB | Each call flushes, and writes the dirty data of all programs and the decoder's temporary files |
| A bounded queue at full speed | A disk with a write cache, like the kernel's throttle, accepts a burst and then stalls everyone for its period |
| **`sync_file_range` in bursts, at a rate that follows their duration** | One request for each file: the kernel merges neighbors only within one call |

These were compared by analysis, except the second and the last. Writers only fill the page cache, and queue their ranges, up to 128 MiB. One goroutine
writes a burst and waits for it. A rate slightly above the disk's exhausts its budget late in a period, so the first stall is short, and the rate falls before a long one.

- The first version raised the rate after every full burst. Single large files then took it to 341 MB/s on a disk of 100 MB/s, and `fdatasync` reached 78 ms. The rate now rises only under a lasting backlog.
- With another program's queue of 500 ms, every burst counted as a stall, and by calculation the update fell to 0.3 MB/s. A stall of the smallest burst now earns a larger one.
- One delayed burst lowered the rate for seconds, so [a short stall now needs a second one](push-to-start.md#changes-that-followed).
- The one request for each file would make 180,000 small files take a minute at 3,000 IOPS. An empty store has no application of its own, so its batch is not paced. A program that
  runs beside that first pull is not protected.
- Renames and the kernel's later checkpoint of the directories are not paced. For 5,400 files they caused no stall in the 40 s after an update.

## Syncs

After paced writeback, only metadata and the disk's cache remain. An `fsync` of each of 967 files, 128 at a time, caused about 500 flushes, because fast flushes do not merge. It also left
128 threads in each agent, so the concurrency is 8 again. On ext4 with a
journal, one `fsync` of an inode that has just changed commits everything before it. Other filesystems still get an `fsync` for each file.

| Sync | Guard of `wisp-lab mutate` | Faults, violations in the first run (seed 74000000) |
|---|---|---|
| Paced writeback | `object-writeback` | 19, 45 |
| `fsync` of each file | `object-fsync`, which makes every batch unpaced | 27, 80 |
| `syncfs` of an unpaced batch of over 512 files | `object-syncfs`, which makes every batch such a one | 25, 62 |
| `fsync` of the shard directories | `directory-fsync` | 27, 26 |
| The one `fsync` after paced writeback | None: the lab's disks have no volatile cache, and ext4 commits the renames after the extents | |

With seed 75000100, the first run detected the removal of each of those four guards again, and of `state-fsync`.

## The typical build

A trace on 4 cores and the throttle, for 379 MB: 0.04 s for the recipe, 3.9 s of decoding, 0.9 s for the rest of the writeback, and 0.05 s until ready. The disk alone needs 3.9 s.
The layers, 0.2 s, are now built during that rest. They cannot start earlier, because a recipe omits the digests of the files that it yields. A copy from a peer has the
manifest first, and builds them at the start.

Not done: the largest executables come last in the plan, and one decodes for 1.6 s while the other cores are idle. Ordering them first would gain up to a second on a fast disk.

## Filling a robot

A reader now offers its hash to the next verifier or sink, so each side hashes a byte once. The sender's time is then 70% zstd. For 1,420 MB at 1 Gbps, from a peer with 2 cores:

| When a frame is sent uncompressed | Seconds | MB on the link |
|---|--:|--:|
| Never | 8.7 | 576 |
| The encoders are busy, the socket has no unsent bytes, and the round trip is under 5 ms | 7.3, 7.6 | 812, 825 |
| **The same, but the queueing delay is under 1 ms** | 6.4 | 685 |

The second row filled the link with raw frames while the sender's cores were a third idle: bytes in the network's queue count as sent. A raw frame is valid zstd, so release 3 reads it.

With 4 cores for the sender, on a busier machine, two later runs took 10.1 and 10.6 s and sent 812 and 835 MB, so the link was idle for a third of the time.

The cause is the cost of each file, not of its bytes. An image of 1.2 GB in few files took 4.4, 4.5 and 4.8 s, for 493 MB that occupy the link for 3.9 s. With 170,000 more files of 1.3 KB, at a load average of 95:

| Phase | Seconds | Cause |
|---|--:|---|
| Before the first file | 4.2, now 1.3 | One goroutine tried to open each missing file twice, to find those that a workspace had staged. It now consults their maps |
| Transfer | 8.5 | 616 MB need 4.9 s. The receiver takes 22 CPU s in all and the sender 16, so on 4 cores each the CPU's limit equals the link's |
| After the last byte | 3.5 | The last commit renames up to half of the files, one at a time, at 20 µs each. The image is then checked |

Three alternating runs at a load average near 90 took 18.0, 14.8 and 15.6 s before that change, and 13.3, 12.2 and 13.0 s after it, or 2.5 to 2.7 times the link's time. The target of 1.25 stays out of reach for such an image: the serial phases alone are as long as the transfer's limit.
They do not grow with the bytes, so by calculation they add about a tenth to the 12 GB image, which has as many files. That was not measured.
