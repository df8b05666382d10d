# Runtime tests failed on a new, loaded machine

**Found by** runs of `.ci/run`. All causes were in the tests.

**`failed to create 2048 locks in /libpod_lock: file exists`.** podman opens one shared memory segment for the whole machine, and creates it if that fails. The lock
around this is in `--tmpdir`, which differs for each fixture, so the first two uses after a boot raced. Six instances on an empty `/dev/shm` show it once strace
delays the open. All three fixtures with podman now use file locks, which are in `--tmpdir`, and create no segment.

**`ctr snapshots usage`: `snapshot does not exist`.** The command lists the snapshots and then measures each, while containerd was collecting the previous version's.
`TestCRIListsRealSizeAndReleasesOldVersions` first waits until exactly one is left, which it did not check before.

**`start the OCI endpoint: bind: address already in use`.** The fixture took a port by listening on port 0 and closing the listener, and the kernel gave the port
to another socket before the agent started. It and three other tests now call `servertest.FindFreeAddress`, which reserves a port below the ephemeral range.

**`TestWipeDeletesImmutableFilesAndKeepsTheIdentity` timed out.** A mount namespace that another test created between `wisp mount` and `wisp unmount` kept a copy of the
mount, so `wisp wipe` rightly refused for as long as that namespace lived. A loop that creates a long-lived namespace after each mount shows it in every run.
The test now removes the mount point, which detaches every copy. So do the tests of `agent/rootfs`, which had the same mistake.
