# Verifying an image after a boot at the disk's limit

**Problem.** The first start after a boot hashes its whole image. On the eMMC throttle (250 MB/s, 3,000 requests a second), 12 GB took 130 s, where the bytes need 48 s.
It made 349,000 requests: one or more for each file in the order of their digests, and one for each [stub](stub-images.md). The agent and the start both hashed everything,
and the daily scrub read it all again.

| Option | Result |
|---|---|
| A faster hash | Nothing: the disk is the limit |
| One request for each file, with small and large files mixed | 177,000 requests alone take 59 s. Computed, not built |
| Sorting by disk position, with ordinary reads or `POSIX_FADV_WILLNEED` | Each system call submits its own requests, so adjacent files are not merged unless the queue is congested. Not built |
| Reading the block device at the files' extents | Bypasses the filesystem, so it needs root and fails with encryption or compression |
| **Sorting by disk position, and submitting up to 64 direct reads in one `io_submit`** | Chosen. The kernel merges them: 35,000 requests, and 50.6 to 50.8 s |

**It only finds objects intact.** Whatever it cannot read, or reads with another digest, goes to the earlier code, which decides about quarantine. So filesystems without direct I/O, FIEMAP or asynchronous I/O only lose time.

**Sharing.** A task is one large object, or the small objects in 8 MiB of the disk, so processes with different sets of objects derive the same tasks. A process claims a task with a lock on one byte of a directory,
and publishes the result in the fingerprint file. Another process does claimed tasks last, and waits for each at most 1 s plus its size at 100 MB/s, since the holder may be paused. With the agent and a start at once, 12.2 GB were read for
11.7 GB of content, which includes the rest of each file's last block. The agent begins with the active images.

**Locating takes CPU time.** The first version opened 177,000 files for FIEMAP before it read any. With a 2.3 GB image on a machine with a load average near 400, the disk was nearly idle for 12 of 24 s.
The manifest has the sizes, so large files are now read meanwhile: 13.1 s, against 11.7 s for the bytes, at a load average near 200.

**It is the scrub.** The reads bypass the page cache, so the pass after a boot finds what a scrub finds. Scrubs now run every 24 hours of uptime, instead of at a random time after the agent's start. They keep 2 MiB in flight.
The cost of direct reads: the application finds nothing cached, as under runc, and on a disk that cannot record fingerprints each start reads from the disk.

**Later starts** must still look up each file, because a seal does not show a write after `chattr -i`. They no longer build the manifest's entries or compare 25,000 directories of stubs, which took a start of 177,000 small files from 0.72 s to 0.42-0.47 s.
Building a Go map of the fingerprints was 10% of the CPU time and on the critical path; a table with linear probing removed it from the profile, but the machine was too noisy to time that alone. `fstatat` is now 45%.
The target of half of release 3's time was met in one run of the 12 GB image, at the lowest load (0.23 s against 0.69 s). At load averages above 200, five runs with 177,000 small files took
0.58 to 0.71 s against 0.77 to 1.21 s, and through containerd, which asks for several checks, 1.27 to 1.65 s against 1.78 to 2.84 s.
Creating the container during the check would hide it, but the runtime's hooks would then run on an unverified image.

**The limit of a later start.** With 177,000 small files on 4 threads, a profile of one start of 350 ms shows 40 ms until the check, 200 ms in which it saturates the cores, and 110 ms for the supervisor,
runc and their removal. `fstatat` alone takes 0.3 CPU s, mostly in cache misses of the dentry lookup. So the limit is about 190 ms, where half of release 3 is about 290 ms. Medians of 15 alternating runs, at load averages of 90 to 130:

| Change | Seconds | CPU s |
|---|--:|--:|
| Release 3 | 0.72, 0.74 | 1.14, 1.16 |
| Before | 0.46, 0.48 | 0.83, 0.86 |
| Lookups while the manifest is read, in its order | 0.45 | 0.84 |
| No garbage collection during the check | 0.45 | 0.82 |
| Both | 0.39, 0.43 | 0.80, 0.87 |

The overlap was removed: in the manifest's order, the dentry lookup grew from 16% to 24% of the CPU time, which cancelled most of the gain. `wisp run` now postpones its first collection, and the list of a manifest's
files no longer allocates five times its size. Trusting the agent's inotify watch would remove the lookups, but that misses a write through a new hardlink in another directory.
The result, at a load average of 160: 0.38 s against 0.41 s before and 0.78 s for release 3. That is half in this run, but not in every one.

**A wrong guess.** With [`--verify-on-access`](verification-on-access.md), an application took 2.2 to 3.3 s longer than under runc, in 10,600 requests. Small readahead was not the cause. The agent looked up every file at its own start,
which was half of the requests. It now does that 10 s later with the flag: 1.6 to 2.2 s, in 5,300 requests.
