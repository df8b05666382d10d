# The test of the packaged unit failed with TMPDIR in /dev/shm

**Found by.** An independent model's test.

**How it showed.** In `TestPackagedRegistryFormsNoClusterWithoutItsDisk`, the node formed a cluster at its first start, without `start-empty`.

**Cause.** The test. It relied on `PrivateTmp` to hide the permit's original. `ProtectSystem=strict` leaves `/dev` writable, so the node reached the unused original, and rightly used it.

**Fix.** The test deletes the original after it has copied the directory, as if the node were on another machine.

**Cost.** None.
