# A container of the snapshotter started on an empty root filesystem

**Found by** an independent model's test.

**How it showed.** With four loops that started an intact image, one container in 12 to 41 quarantines of another image's file saw no file of its image.

**Cause.** A quarantine makes the next start mount the image again. The snapshotter unmounted and mounted the directory that is every container's lower layer.
containerd's shim mounts the overlay after the snapshotter has answered, and could do so in between.

**Fix.** The lower layer is now `fs/current`, a symlink on a tmpfs that moves atomically to each new mount. Without a mount the path does not exist, so a start fails.
Each mount is inside a tmpfs of its own, so a lookup that has already passed the symlink ends on a detached filesystem, which overlayfs refuses.

Mounting over the old mount was rejected: the covered ones cannot be removed, and each holds loop devices. A new directory on the disk for each mount would need space.

**Cost.** Two tmpfs mounts for each image snapshot.

**Test.** `TestLowerDirectoryShowsTheImageOrIsAbsent`. The reproduction then had 1,362 correct starts in 170 quarantines, and no refusal.
