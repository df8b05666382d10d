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
