# A mount lost its image with its pin holder

**Found by** the developer of [the pin holder](full-disk-mount-loses-files.md).

**Symptom.** `wisp mount` ran on a read-only disk, and its `wisp-pin-holder` was killed, as systemd does after `ExecStartPre`. An agent with another `/run` then collected the mounted files.

**Cause.** Only that process showed the mount to the agent.

**Fix.** The source of such a mount names the store and the image. Before a collection, and before it removes a layer, a process looks for that name in the mount tables of all processes.

**Cost.** Two passes over `/proc` for each collection, and two for each layer that is removed.

**Isolated collectors.** A collector that has its own PID namespace too sees none of those tables, and still collected the image. Locks and leases belong to open files, of which an idle
overlay has none, and overlayfs locks only directories on a writable mount. A review by another developer (a model) found that a loop device keeps a file open without a process.

Such a mount now has a further, empty layer: an ext2 filesystem of 8 KiB in a memfd, on an autoclearing loop device. The memfd has the name that the mount's source has, and collectors
read it in `/sys/block`, which no namespace hides. The kernel detaches the device with the overlay's last reference, and it holds no file of the damaged disk.

That costs one loop device for each mount on a read-only disk. Where `wisp mount` cannot get one, it warns and mounts, because a read-only disk must start its images. The mount table and
the pin holder stay for that case, for a collector without sysfs, and for release 2.

**Open.** If all three are missing, the collector shares only a disk that refused writes with the mount, and collects the image (`TestKnownIssueIsolatedCollectionMissesAMountWithoutALoopDevice`).

**Tests.** `TestMountOnReadOnlyDiskKeepsItsImageWithoutItsPinHolder`, `TestIsolatedCollectionKeepsAMountWithoutItsPinHolder`, `TestWriteOnReadOnlyDiskChangesEveryHardlink`.
