# A sparse file needed its apparent size free

**Found by** an independent tester (a model).

**Symptom.** An image with a 3 GiB sparse file stalled with "insufficient disk space" on a disk where it would fit.

**Cause.** Plans, archives and peers stated only apparent sizes, from which the space checks are computed. The decoder's temporary files had no holes.

**Fix.** A plan, and so an archive, states the holes of its files. If apparent sizes do not fit, a robot asks its peers for the holes of their copies, and `wisp adopt`
measures them. The decoder's copies of bundles, repeats and siblings are sparse. Skipping the check instead would let a real file fill the disk and waste the uplink.

**Cost.** One optional field of plans, and one peer route. Planning reads up to 16 samples of each file of 1 MiB or more, and the whole file if one is zeros.
Holes that the samples miss still count as data, as do those in plans, archives and peers of release 2.

**Executables.** A second tester found that the delta of a sparse executable above 32 MiB still needed its whole base and target. The estimate now measures the labels of the base,
which the robot holds by then, and concurrent units decode into a sparse file instead of an allocated mapping. The holes of a mapped base are replaced by anonymous zeros, because
tmpfs would allocate them. Planning such a file without the executable codec would have cost uplink bytes. One with several bases or with GPU code counted its apparent size.
If three quarters of such a file are zeros, it now gets chunk windows or the executable codec instead (`TestSparseExecutableWithGPUCodeOrSeveralBasesNeedsNoSpaceForHoles`). That costs bytes even on a robot
with space, but a second plan after a shortage would have repeated the first one's bundles.
Those decoders copy their bases, or write their target, to allocated mappings, because a write to a mapped hole faults on a full disk. A lower estimate needs a bound for each of them, and one
that is too low fills the disk. No fix was written.

**Open.** Docker and podman write the zeros when they unpack a layer, so that space is really needed (`TestKnownIssueEngineStoresTheHolesOfASparseFile`).
Sparse tar members do not help: Docker 20.10 and podman 4.3 both refused GNU's format, and allocated all 64 MiB of a member in the PAX format. Punching holes afterwards would not lower the peak.

**Plans of release 2.** Such a plan states no holes after the upgrade either. A copy with holes under a new ID did not help, because a robot resumes its stored plan.
A leader that lacks space for a plan without holes now asks the registry to measure them (`plan/holes`). That costs one request for each such plan, and delays the report of the
shortage by up to 5 s. A follower waits until it leads, or a peer has the files. An independent tester (a model) showed that it stalls if its leader follows
another tag (follower-never-learns-holes, `TestKnownIssueFollowerDoesNotLearnTheHolesOfARelease2Plan`). The leader would have to relay the answer, which was not written.

**Tests.** `TestPlanOfRelease2NeedsNoSpaceForHolesAfterTheUpgrade`, `TestHolesNeedNoDiskSpace`, `TestDirectPullNeedsNoSpaceForHoles`, `TestCountedHolesEqualWrittenHolesForAnyWriteSize`,
`TestUpdateOfASparseExecutableNeedsNoSpaceForHoles`, `TestConcurrentUnitsNeedNoSpaceForHoles`.

**Closed.** The route for plans of release 2 is [removed](../removals.md), with its tests.
