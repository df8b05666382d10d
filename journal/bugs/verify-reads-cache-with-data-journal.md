# Verification read the page cache with data=journal

**Found by.** An independent model's test.

**How it showed.** On ext4 with `data=journal`, `wisp verify` missed a corrupt file that was cached.

**Cause.** A successful `open` with `O_DIRECT` counted as proof of direct reads. ext4 accepts the flag and ignores it.

**Fix.** `EvictUnlessDirect` reads one byte, which only direct I/O refuses, and otherwise evicts the file first. `STATX_DIOALIGN` needs Linux 6.1, and would have evicted every file on older kernels.
The probe alone was not enough: on Linux 7.3, a read-only ext4 refused the byte and still served aligned reads from the cache, as `dd iflag=direct` confirmed. So a read-only filesystem evicts too.

**Cost.** Two system calls for each file. On such filesystems, and on btrfs, which accepts unaligned reads, a verification empties the file's cache. Pages that a process has mapped cannot be evicted.

**Test.** `TestVerifyReadsTheDiskOfAFilesystemThatIgnoresDirectIO`.
