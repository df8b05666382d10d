# A download and its decoder filled the disk together

**Found by** an independent tester (a model), part: content.

**How it showed.** With 299 MiB free and `--min-free 100MiB`, an update of 160 MiB of incompressible files left 0 bytes free, and stayed there.

**Cause.** The download and the decoder each compared their own size with the same free space, once. So did concurrent updates, copies from peers and
archive loads.

**Fix.** The store keeps a reservation for each decoder and copy, and every check deducts what they will still write. A reservation includes the
missing segments of its plan. The leader checks again after each descriptor, and a decoder whose segments do not fit fails and releases its
reservation. The estimate of temporary files covers four concurrent groups and their repeats.

Reserving the plan's output size for its segments was rejected: a delta is often a thousandth of that, and updates that fit would wait. A part's size
is known only from its descriptor, so an update may start and then wait. Its segments stay, and are not downloaded again.

**Cost.** One `statfs` for each descriptor. Incompressible updates wait unless they fit twice above the margin. [Other processes](reservation-binds-one-process.md) see them too.

**Tests.** `TestUpdateWaitsUntilItsSegmentsAndFilesFitTogether`, `TestConcurrentCopiesDoNotCountTheSameFreeSpace`.
