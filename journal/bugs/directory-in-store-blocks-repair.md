# A directory in place of a stored file stopped the agent

**Found by.** An independent model's test.

**How it showed.** After e2fsck, the agent exited with `is a directory`, and nothing repaired the image. A FIFO hung it.

**Cause.** Only a wrong digest and the errors of a device counted as damage.

**Fix.** An inode that is no regular file, or that its owner may not read, is quarantined. A file in place of a shard directory counts as absent, and is replaced. Objects are opened with `O_NONBLOCK`.

**Cost.** One system call for each open.

**Test.** `TestDamagedInodeIsDetectedAndRepaired`.
