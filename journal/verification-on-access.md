# Verification on access

**Problem.** Even [at the disk's limit](boot-verification.md), verifying 12 GB takes 50 s on eMMC, and runc starts in 0.05 s. Only verifying less before the start closes that gap.
That lets a damaged image start, so it is a flag.

| Option | Result |
|---|---|
| fs-verity | Also covers pages that are read again. Jetson and Raspberry Pi kernels lack it, and a small file takes 8 KB |
| dm-verity | Needs a block image of each version, so files are no longer shared |
| fanotify permission events | **Fails open:** when the listener was killed, a pending `open` returned the damaged bytes, on Linux 5.10 and 7.3 |
| A FUSE filesystem that serves the files | Every page fault passes through a process |
| An empty FUSE layer as a data-only layer (`::`) | Fails open: the kernel skips such a layer after any error |
| **An empty FUSE layer as an ordinary lower layer** | Chosen. It answers a lookup with "absent" only for an intact object, and the lookup continues in the store |

**Its own process, also for `wisp run`.** The prototype served the layer in the command. But a process that is killed while one of its threads waits for its own FUSE request cannot exit:
the request ends when the descriptor closes, which needs all threads to end. The process makes the store its root directory, in a mount namespace of its own. With a copy of the
caller's mounts it would keep its own overlay, and so itself and the image, alive. It shares fingerprints with all other processes, so a file is hashed once for each boot.

**Always, or only after a boot?** Once the agent has verified the store, a start could omit the layer and so depend on one process less. It would then miss a file that is modified after the start, and one flag would have
two behaviors. The layer is always there.

**Start-up set.** An application waits for each file in turn, so the disk idles while it computes. The layer records the first minute's lookups for each manifest and command, and the next start verifies those with four workers.
In the prototype that took an application with 640 MB from 9.6-10.0 s to 8.2-8.4 s (runc: 6.5 s). The remainder is inherent: a file is hashed whole, and runc reads only 251 MB of those.

**The rest.** The verifier and the agent sweep the remaining files after 10 s. Each of their reads waits up to 250 ms while any verifier has hashed within the last second.

**The fixed cost.** For `/bin/true` in an image of 18,000 files, a first start takes 0.18 CPU s, 54 reads and 8 flushes, where runc takes 0.03 s, 14 reads and none. The ratio of the wall times was 5.2, and is 5.0, 5.0, 5.0 and 5.5 in four runs
with a resolution of 10 ms, against a target of 5. With 177,000 files, a quarter of the CPU time is the initialization of Go packages, in the command, the verifier and the supervisor. Go orders that by import path, so
only a second, small binary would avoid it. The verifier now reads the fingerprints, 14 ms for two boots of that image, while the container is created.

**Failures on the way.**

- containerd could not mount anything, on Linux 7.3 only. go-fuse offers passthrough by default, with which a FUSE filesystem counts as one of the two stacked filesystems that Linux allows. The check on 5.10 had passed.
- A second container of containerd read a file that was modified after the first had opened it: they share a mount, and the kernel caches its lookups. Each reuse now probes the verifier, which checks the fingerprints of the files that it has accepted. A mount without a verifier gets the whole check. Mounting anew for each start would empty the directory while containerd mounts another container on it.
- A paused verifier kept its access claim, which slowed every other sweep to 4 MB/s for each worker. The claim now expires after a second unless it is renewed.
- On a data directory without a UUID, a write separates a hardlink. FUSE has no UUID either, and overlayfs drops its index if two layers have the same. That remains.
- Interrupting a lookup at a signal would give `open` an EINTR that programs do not expect. Lookups ignore interruptions, so a killed process may wait for the 30 s of a repair. `wisp run` kills the verifier at its stop timeout.

With a peer and no registry, an `open` of a damaged file returned the right bytes, and the container had exited, 0.9 s after `wisp run` began (one run).
`scripts/robot-vm/robot_vm.py check` repeats the repair, the stopped and the killed verifier, and the killed agent on Linux 5.10.
