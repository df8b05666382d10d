# A reservation of disk space bound only its own process

**Found by** the developer of [the reservations](download-and-decoding-fill-disk.md).

**Symptom.** An update and a concurrent `wisp adopt` counted the same free space, and together used part of `--min-free`.

**Cause.** Reservations were only in memory, and `wisp adopt` made none.

**Fix.** Each reservation is also a locked directory in `store/batches`, with its remaining size. A process checks again after it has published its own, so no lock is needed
that a paused process could hold. `wisp adopt` reserves its files. Release 2 ignores such a directory, and removes an abandoned one.

**Cost.** One directory listing for each check, and one small write a second for each reservation. Others see a value that is up to a second old.
Two processes that reserve at the same instant may both be refused; the agent tries again.

**Regression.** An independent tester (a model) read that a stopped `wisp adopt`, as after Ctrl-Z, kept its space from the agent indefinitely. A reservation now carries the time of its last update on the
monotonic clock, and is ignored after a minute. A process that resumes after that checks its space again before its next file, and fails if the rest no longer fits. The files that it is writing at that moment can use part of `--min-free`.

**Tests.** `TestReservationBindsAnotherProcess`, `TestReservationOfAStoppedProcessExpires`.
