# Root filesystems from a content-addressed store

## Problem

A robot holds files by digest, and a container needs a tree with exact metadata. At 180,000 files, `wisp run` should reach
process start in 2 s, on Linux 5.10. The agent has no root, so it cannot prepare anything that needs `trusted.*` xattrs or
`chown`. Whatever needs them happens at start.

## Options

Both candidates are an overlay layer whose files redirect to objects. A hardlink tree was excluded without measurement:
paths with equal content would share owner, mode and mtime.

`go test ./internal/agent/rootfs -run '^$' -bench MetadataLayer -benchtime 1x -count 3 -cpu 4`: 180,000 files in 18,000
directories, ext4, on a 32-core machine with a load average near 30.

| Metadata layer | Build time, unsynced | Disk |
|---|---|---|
| Tree of stub files, 4 threads | 5.3, 5.7, 9.8 s | 812 MB |
| EROFS image, own writer, 1 thread | 0.23, 0.34, 0.40 s | 44 MB |

A stub's redirect does not fit in an ext4 inode, so each stub costs a block. An earlier prototype with go-erofs 0.3.1 took
1.6-1.7 s with a sync and 327-348 MiB, and gave the paths of a hardlink different inodes.

## Decision

An EROFS image from our own writer. It is cheap enough to generate at every start from the verified manifest, so there is
no cached metadata to verify, sync or collect. The cost is a dependency on `CONFIG_EROFS_FS` and 44 MB written per start.

For Linux 5.10 the design avoids data-only layers (the store is an ordinary lower layer, hidden by a whiteout), chunk-based
EROFS files (stubs are plain files whose blocks are never read) and file-backed EROFS mounts (it uses a loop device).
The mount tests, including the comparison with `umoci unpack`, pass on 7.3 and on Debian's 5.10 and 6.1 in QEMU.
5.10 needs [a second overlay](system-dependencies.md#overlayfs-and-erofs) for writes.

## Pins

The first design recorded a mount's pin with the boot ID and removed it at `wisp unmount`. That is wrong when a container
still has the mount in its own namespace: collection would delete its files. Now the metadata image is written into the pin
file. The loop device keeps that open file, and with it the `flock`, until the last copy of the overlay is gone. Lazy unmounts,
bind mounts, a killed `wisp run` and reboots need no special case.

`wisp run` mounts in a namespace of its own, so a crash leaks no mount. On a host whose mounts are not shared (systemd shares
them), that namespace keeps other filesystems referenced until the container exits.

## Without EROFS, and inside a container

Vendor kernels may lack EROFS, and containers may lack loop devices. `wisp run` then builds the stub tree in a tmpfs, and runc
inherits the pin's descriptor. With the 12 GB image on 4 cores, that start took 10.1, 10.1 and 10.4 s. Resolving a
directory once for consecutive entries then cut a start with 180,000 small files from 11.5-13.4 s to 7.0-8.2 s.

`wisp mount` has no such fallback, because nothing would hold its pin. A holder process that waits for inotify's unmount event
was rejected: systemd kills what `ExecStartPre` leaves behind, and collection could then delete files in use.

Overlayfs refuses an upper layer on overlayfs, so such a data directory gets its writable layer in a tmpfs.

## Result

`wisp run -- echo` with 180,000 small files, `GOMAXPROCS=4`, ext4 on a loop device with direct I/O, load average 30 to 65:

| Cache | Time to first output | Peak RSS |
|---|---|---|
| Warm | 1.23, 1.30, 1.33 s | 187-193 MiB |
| Cold (remounted) | 3.23, 3.39, 3.63 s | 182-192 MiB |

While the container runs, `wisp run` has an RSS of 15 MiB. The cold start misses the target: it reads 180,000 inodes to
check completeness. `wisp export` of the same image took 46 s in one run and has not been profiled.

## Replacing EROFS with layers on disk

The decision above assumed EROFS. Stock Jetson kernels lack it, so there `wisp mount`, podman and the snapshotter failed, and `wisp run`
rebuilt 180,000 stubs in a tmpfs at every start. Commit 443562b removed the EROFS writer and the loop devices.

A prototype compared the alternatives with 180,000 files in 20,000 directories, sync included:

| Design | Time | Disk | Why not |
|---|--:|--:|---|
| A stub tree for each version | 10-11 s | 819 MB | For every build |
| Hard links to the previous tree | 6.4 s | 81 MB | Wrong link counts |
| Two trees patched in place | 0.9 s | 0 | Not atomic, and not allowed while mounted |
| Chained thin layers | 0.3 s | 1.2 MB | Versions depend on each other |
| **One base, and one cumulative thin layer for each version** | 0.4 s; 1.9 s after 200 builds | 1.2-17 MB | |

- **Long redirects stayed.** A second, 24-byte name for each object would fit the redirect into an ext4 inode and cut a base from 819 to
  81 MB. Every commit, quarantine and collection would then have to keep two names consistent, for 6% of a 12 GB image. Not built.
- **The image may use the name `objects`.** The store must be hidden by the topmost layer: a whiteout in the base blocks the redirects of
  the thin layer. So a base never has that name, and each thin layer has either the whiteout or the image's whole entry.
- **Damage is repaired, not refused.** A lost stub of a thin layer silently exposes the base's file. Each layer records a checksum of inode
  numbers, mtimes and ctimes, and a start rebuilds one that differs. That also covers a data directory copied without xattrs.
- **Pins.** The loop device used to hold a mount's pin. Now the instance directory is the pin, and it is removed once a probe mount with
  `index=on` no longer fails with EBUSY, which the kernel returns while any namespace has the overlay.
- **One `st_dev`.** The snapshotter showed three, because EROFS used the inode number bits that `xino` needs. With every layer on one
  filesystem the outer overlay can use `xino=on`.
- **Wrong guess:** removing old layers once a minute was enough. On a filesystem of 8,192 inodes each update then waited that minute.

What each step gained at 180,000 files: the layers on disk removed the 7-8 s of a start without EROFS. The store's check without a `stat`
of each file took a start from 0.51-0.61 s to 0.16-0.17 s, and a cold one from 1.2 s to 0.27 s. Comparing only the manifest pages that differ
from the base's left 0.2 s for preparing a typical build; the full comparison that it replaced was not timed on an idle machine.

## Patches

A cumulative thin layer repeats every change since its base, so [one file after a 3% build](update-fixed-cost.md#a-small-update-after-a-large-one) cost 4 CPU seconds.
A layer of over 256 entries now becomes a patch: a base above another base, which belongs to no version. So versions still do not depend on each other,
which was the objection to chained thin layers. A thin layer cannot itself be reused below another, because its whiteout of `objects` would block the redirects.

With one level, each typical build would still rewrite the whole patch. So a patch may have a quarter of the entries of the one below it, up to three levels.
Over 100 typical builds, preparation took 0.27 s at the median and 1.39 s at most; one level was not timed over that many. A start checks the patches' directories too,
which raised it from 0.18 to 0.205 s without an agent, and not at all in the same runs with one.

An image with its own `/objects` gets no patches, and keeps a cumulative thin layer.

## A container dies with `wisp run`

runc put containers beside the caller's cgroup v2, and forwarded a killed `wisp run` only as SIGTERM. Two restarts left three copies.

| Option | Result |
|---|---|
| `CgroupsPath` below the caller's | Necessary, but a killed hook is not a unit |
| A watchdog process that calls `runc delete` | Fails when both are killed |
| **A supervisor that is PID 1 of a namespace around runc** | The kernel kills the container. The cost is that `runc exec` does not work |

The supervisor enters a child cgroup first. By its source, runc otherwise turns the unit's cgroup into a threaded subtree. `runc run` was replaced by
`create` and `start`: in the foreground runc repeats the SIGTERM that systemd sends to the whole unit.

The trees of stubs were later replaced by [ext4 images](stub-images.md).
