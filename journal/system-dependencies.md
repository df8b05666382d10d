# Checking the use of etcd, overlayfs, EROFS, containerd and runc

The code was read against etcd 3.7.5 and the 3.5 changelog, `fs/overlayfs` and `fs/erofs` of Linux 5.10.223, containerd 2.4.2,
runc's signal handling, and the image specification's `conversion.md`. Each defect below has a test that failed before its fix.
The two tests for kernel defects can fail only on an old kernel.

## etcd

| Defect | Evidence | Fix |
|---|---|---|
| Mirrors trust progress notifications, which an old external etcd sends ahead of events | 8 writers, each calling `Sync`: a mirror permanently lacked 8, 88 and 50 of 1,000 records with Debian 12's etcd 3.4.23, and 0, 0 and 0 with the embedded one | Nodes refuse versions before 3.5.28 and 3.6.9, which also fix stale reads after a pause |
| `Backend.Defrag` bypasses the lock that keeps a defragmentation from overwriting a received snapshot | Source. The test shows the missing lock; the corruption was not reproduced | `EtcdServer.Defragment` |
| A mirror kept its revision when its node rejoined a cluster that had lost writes | It kept a lost value and missed a new one | A reload resets the revision |

No mismatch was found in transaction limits, outcome keys, the quota cost of nested transactions, linearizable reads, or watches
after a compaction. The start-up recovery protocol was read and is unchanged. These limits remain:

- A listing of more than 10,000 records fails if its revision is compacted between two pages.
- A defragmentation, and with it the member, waits for a node that is still copying the database.
- External versions are checked once, on the endpoints that answer. An external etcd needs its own compaction.

## overlayfs and EROFS

The root filesystem tests ran on Debian's Linux 5.10.223 in QEMU, except the one with 65,000 files. In that guest runc needed a
replacement for `fexecve`, also without Wisp. Two defects appeared:

- The tmpfs fallback refused every image with a `user.*` attribute. Before Linux 6.6 it now omits them.
- After `chmod`, `cp` 8.32 copied a sparse file as zeros and reported success. Before 5.11, overlayfs answers `FIEMAP` from the
  metadata-only copy in the writable layer. The store makes any file sparse that has 32 KiB of aligned zeros.

| Option for the second defect | Verdict |
|---|---|
| No holes in the store | Large sparse files would fill the disk |
| Writable layer in a tmpfs, which has no `FIEMAP` | All writes would use memory |
| A second overlay with `metacopy=off` above the read-only one | Chosen for 5.10. It uses both stacking levels, and `st_dev` differs between files and directories |

For large pages, Debian's 6.1 for ppc64le (64 KiB) replaced arm64: a mount equalled the export for every file type, and for
directories around one block and of four blocks. 16 KiB pages are untested.

## containerd and runc

- Registration did not lease a snapshot that already existed, so containerd could collect it before the image record named it.
- A pulled layer's annotation could set the label that marks an image snapshot. The snapshot's name must now match it.
- `runc run` does not forward SIGWINCH, so an image with that stop signal was killed at the timeout. `runc kill` sends it.
- An `Entrypoint` of `[""]` failed to start. Docker treats it as none.
- A volume was hidden by a later `--volume` for its parent directory.
- With `--network none`, no hosts file defined `localhost`.

Deliberate differences from `conversion.md`: labels do not become annotations, because runc interprets some of them; `Volumes`
get no mounts; and a numeric user gets the groups of its account, as in Docker.
