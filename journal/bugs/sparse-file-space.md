# A sparse file needs its apparent size free (open)

**Found by** an independent tester (a model).

**Symptom.** An image with a 3 GiB sparse file stalls with "insufficient disk space" on a disk where it would fit.

**Cause.** Plans, archives and peers state only apparent sizes, from which the space checks are computed.

**Fix.** None yet. Skipping the check for a file that might be sparse would let a real one fill the disk and waste the uplink, so each of those formats needs the size of the holes.
`useradd --no-log-init` avoids the usual case.

**Cost.** None.

**Test.** `TestKnownIssueSparseFileNeedsItsApparentSize`, which is expected to fail.
