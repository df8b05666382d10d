# A sealed store started a damaged image

**Found by** an independent tester (a model), checking the known issues.

**Symptom.** While a robot was off, a bit flipped, `fsck` removed a file, or root wrote to one. `wisp run` then started a container that read wrong bytes.

**Cause.** The seal and the fingerprints compare inodes, which show nothing that happens behind the kernel. The check of a base layer's directories had the same gap.

**Fix.** All three also cover a mount ID, so whatever uses a file first after a mount hashes it, and a base's stubs are all compared. Progress is recorded every
8,192 files, so a start that a timeout kills continues where it was. The agent hashes the whole store when it starts, and notes that in `store/verified`.

The kernel's unique mount ID was the obvious choice, but it differs in each mount namespace, so every start in a sandboxed unit would hash again. The ID is
the boot ID and the inode number of the filesystem's directory in sysfs, which is new for each superblock. Only filesystems without one use the kernel's mount ID.

A bit that flips while the filesystem stays mounted is found by the daily scrub. Only fs-verity could refuse that read, and it cannot be assumed.

**Cost.** The first start after a boot reads its whole image. With 1.2 GB in 18,000 files it took 6 to 7 CPU seconds, and 12 to 19 s on an overloaded machine, where the
next start took 0.5 to 0.8 s (three runs). [12 GB](../earlier-measurements.md#the-cost-of-verified-pushes-and-starts-in-release-3) take about 30 s. A full or read-only disk
cannot record the result, so there each `wisp run` pays it.

**Test.** `TestDamageToUnmountedDiskIsNeitherStartedNorReused`, `TestFirstStartAfterMountVerifiesStubsAndFilesOnce`.
