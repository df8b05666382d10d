# Giving stored images to container runtimes

Runtimes expect layers, and a robot has files. Pulling from the robot itself works with any client, but copies the whole image
for each version. containerd and podman needed a way without that copy.

## containerd

Only the chosen options were built; the others were rejected by reasoning.

- **Chosen: containerd's overlay snapshotter, with a read-only Wisp mount on the directory of an empty committed snapshot.**
  Commits, views and ordinary images need no code of ours. It uses both of the kernel's filesystem stacking levels.
- A snapshotter that returns one overlay of metadata and store saves a level, but needs its own snapshot database, and its upper
  directories would hold `metacopy` stubs.
- **Chosen: write the image record through containerd's API, with the version digest as the diff ID.** The remote snapshotter
  protocol needs a pull, hence an open port. A true diff ID needs a read of every file after each update.

Three existing mechanisms were insufficient:

- Pins are file locks, but a stopped container outlasts a reboot. The store's state therefore lists retained versions.
- A long-lived mount can keep a corrupt inode after its object is repaired. The snapshotter mounts again after any quarantine.
- Layer generation reads by offset, which the store does not verify. Disk corruption would have received a matching layer digest,
  so the OCI endpoint reads each file sequentially.

One run with 180,000 small generated files and busybox, containerd 1.6.20, on a shared 32-core machine with a load average
above 100:

| Measurement | Result |
|---|---|
| `ctr run --rm` of `true`, 4 runs | 2.2-2.5 s |
| `wisp run` of `true`, alternating with the above | 1.1-1.7 s |
| Disk: store, mount metadata, containerd's root and snapshots | 738 MiB, 42 MiB, 248 KiB |
| Agent RSS: idle after registration, idle after the starts, peak | 45 MiB, 48 MiB, 219 MiB |

The snapshotter verifies the image in every `Prepare` and `Mounts` call, which probably explains the slower start. Caching that
result for some seconds was rejected, because verification would then depend on a clock.

## podman

Its additional layer store needs FUSE and specially annotated layers, and an additional image store needs podman's private layout.
`--rootfs` needs neither but ignores the config. `wisp mount` writes the arguments itself, because a second command could read
the config of a newer version than the mounted one.

## The OCI endpoint

Docker cannot pull from a Unix socket, and every local user can reach a loopback port. A password in a private file uses the login
that all clients have.

## Importing into Docker and podman

Pulling from the OCI endpoint had two faults. A 2 KB update of a 937 MB image took 50 s and 959 MB. And a power cut 7 s after the pull
left every file empty, while `--pull always` answered "up to date".

| Question | Options | Choice |
|---|---|---|
| Transport | A pull from the endpoint, or a load through the Engine API | Load. It needs no port or password, hashes in the same pass, and podman serves the same API. Layers that the engine has are empty files in the archive |
| Damaged layers | A salt after an interrupted import, or always | Always. Safety then does not depend on a record, which only serves to free the leftover layer |
| Layers | Cumulative (57 MB and 5.5 s at build 50 in a prototype), or chained (3.8 MB and 1.8 s) | Chained, squashed by wasted space |
| No second copy | A `--runtime` wrapper; `FIDEDUPERANGE`; the snapshotter | The snapshotter, where Docker has the containerd store. The wrapper breaks `diff` and `cp`, and ext4 refuses deduplication |

One rule replaces separate squash and rebase intervals: take the smallest new layer whose stack wastes at most an eighth of the image.

Docker omitted snapshotter images from its list because their layer blob was absent. The version object is now that blob. An empty tar
archive would have been listed too, but another snapshotter would then start an empty container instead of failing.

## 200 builds, with stubs

The first benchmark left out the stubs, which are 0.07 of the image, and reached 2.16 times the image. With them the limit of 2.2 would be exceeded, so the allowed
waste went from an eighth to a tenth, at the cost of a quarter more rebases. The highest ratio is now 2.19. The full 12 GB needs about 50 GB at a rebase, and was not run.
