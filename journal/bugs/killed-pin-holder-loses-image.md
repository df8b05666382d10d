# A mount lost its image with its pin holder

**Found by** the developer of [the pin holder](full-disk-mount-loses-files.md).

**Symptom.** `wisp mount` ran on a read-only disk, and its `wisp-pin-holder` was killed, as systemd does after `ExecStartPre`. An agent with another `/run` then collected the mounted files.

**Cause.** Only that process showed the mount to the agent.

**Fix.** The source of such a mount names the store and the image. Before a collection, and before it removes a layer, a process looks for that name in the mount tables of all processes.

**Cost.** Two passes over `/proc` for each collection, and two for each layer that is removed.

**Open.** A collector that has its own PID namespace too sees none of those tables. It then shares only the disk with the mount, and that refuses writes. Locks and leases
belong to open files, of which an idle overlay has none, and overlayfs locks only directories on a writable mount. Refusing the mount would break the promise that a read-only disk
starts its images. The pin holder stays for such a collector, and for release 2.

**Review** by another developer (a model). "No fix exists" is too strong. A loop device keeps a file open without a process, and in an experiment it kept that file's lock after its creator had exited.
But nothing ends it with the mount: the collector in this case cannot see the instance, so the image would stay, and the damaged disk could not be unmounted for `fsck`, until a reboot.
An autoclearing device ends only with a filesystem on it, which each such mount would have to build as a further layer. Both would burden every mount on a read-only disk to cover one
set-up that a shared `/run/wisp-instances` repairs, so neither was implemented.

**Tests.** `TestMountOnReadOnlyDiskKeepsItsImageWithoutItsPinHolder`, `TestKnownIssueIsolatedCollectionMissesAMountWithoutItsPinHolder`.
