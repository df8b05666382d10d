# The snapshotter's own mounts blocked `wisp wipe`

**Found by** an independent tester (a model), testing one robot with its container runtimes.

**Symptom.** After one containerd container had run and been removed, `wisp wipe` refused until a manual `umount`.

**Cause.** The agent leaves its mounts when it stops, because containerd may be about to use them. They counted as users of the image.

**Fix.** `wisp wipe` unmounts them first. The overlay of a running container still holds its image, so the command still refuses then. The documented `rsync` no longer enters those mounts.

**Cost.** None.

**Test.** `TestWipeRefusesOnlyRunningContainersOfContainerd`.
