# A mount lost its image with its pin holder

**Found by** the developer of [the pin holder](full-disk-mount-loses-files.md).

**Symptom.** `wisp mount` ran on a read-only disk, and its `wisp-pin-holder` was killed, as systemd does after `ExecStartPre`. An agent with another `/run` then collected the mounted files.

**Cause.** Only that process showed the mount to the agent.

**Fix.** The source of such a mount names the store and the image. Before a collection, and before it removes a layer, a process looks for that name in the mount tables of all processes.

**Cost.** Two passes over `/proc` for each collection, and two for each layer that is removed.

**Open.** A collector that has its own PID namespace too sees none of those tables. It then shares only the disk with the mount, and that refuses writes. Locks and leases
belong to open files, of which an idle overlay has none, and overlayfs locks only directories on a writable mount. Refusing the mount would break the promise that a read-only disk
starts its images. The pin holder stays for such a collector, and for release 2.

**Tests.** `TestMountOnReadOnlyDiskKeepsItsImageWithoutItsPinHolder`, `TestKnownIssueIsolatedCollectionMissesAMountWithoutItsPinHolder`.
