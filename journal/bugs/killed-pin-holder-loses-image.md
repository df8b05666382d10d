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

That costs one loop device for each mount on a read-only disk.

**No evidence is not "no mount".** At first, a mount without a loop device only warned, and a collector without sysfs found no device. With a killed pin holder and separate
namespaces, both still lost the image. Now each side fails safe:

- The mount is refused without a loop device. The two processes share only a disk that refuses writes, so no other channel exists, and only the operator knows whether they share `/run`: `--allow-no-loop-device` states that.
- A collector that cannot read `/sys/block` keeps every image, and `wisp wipe` fails.
- A process without the kernel's boot ID, as under `ProcSubset=pid`, took every marker for one of an earlier boot, and wrote markers that others took for such. It now removes none, and writes none.
- An unreadable directory of instances on the disk counted as empty. It is now an error.

**Tests.** `TestMountOnReadOnlyDiskKeepsItsImageWithoutItsPinHolder`, `TestIsolatedCollectionKeepsAMountWithoutItsPinHolder`, `TestWriteOnReadOnlyDiskChangesEveryHardlink`,
`TestMountThatACollectorCouldMissIsRefused`, `TestCollectorThatCannotSeeAMountKeepsItsImage`.
