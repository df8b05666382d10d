# Verification state and durability in the robot's store

## Problem

An overlay mount succeeds with missing or modified objects, and fs-verity cannot be assumed. The store has to know which
objects are unchanged since they were hashed, without a clock and without rehashing 12 GB per update or start. The lab
also seeds robots with hardlinks, and every new link changes the ctime of the shared inode.

## Options

These were compared by analysis, not built separately.

| Test for "unchanged" | Defect |
|---|---|
| ctime older than the last verification | Depends on the clock |
| Recorded inode number, size, mtime and ctime | After cloning, every robot rehashes its image on the way to ready |
| mtime set to a function of digest and size | Misses a write that restores the mtime, as `cp -p` can |

## Decision

Updates use the mtime test, which needs no state. Starts use the recorded state: an 8-byte hash per object in an
append-only, unsynced file, where a lost record costs one rehash. A cloned store rehashes no file during an update and each
file once at its first start. Sequential reads hash what they return, so exporting or serving an object also verifies it.

The store keeps nothing in memory between calls. The agent, `wisp run` and `wisp status` share it through one atomically
replaced state file and `flock`. Starts wait for no lock, because a paused agent would hold it indefinitely.

Objects are committed with one `syncfs` before their renames, automatically after 8,192 objects or 256 MiB. A second
`syncfs` precedes the pointer. With the first one removed, `TestPowerLossLeavesOldOrNewImage` finds corrupt objects.

The first version had a defect: a reader could see a state file that was renamed but whose directory was not yet synced, so a
power loss could revert a sequence that `wisp status` had shown. Writers now keep a marker file during that interval, and a reader
that sees it syncs the directory (`TestPowerLossKeepsStateThatWasRead`).

## Result

`go test ./internal/agent/rootfs -run '^$' -bench LargeImage -benchtime 1x -count 3 -cpu 4`: 180,000 files of about 50 bytes,
warm cache, ext4, 32 cores with a load average near 30. Real files add the time to flush their content.

| Operation | Time |
|---|---|
| Commit 5,400 new files, check the image and move the pointer | 1.5, 1.8, 2.0 s |
| Collection with one image and nothing to delete | 0.84, 0.91, 0.95 s |

In single runs on a loop filesystem, filling an empty store from one thread took 31 s, and a clone took 9.3 s and 26 MiB of
directories. A process that moved a pointer in that clone (1.1 s) and collected peaked at 61 MiB.

## Disks that fail

One flipped digit in `state.json` hid releases, 2 s of EIO quarantined 107 intact files, and a robot with a read-only disk kept
offering a corrupt file, because withdrawing it needed a write.

| State file | Defect |
|---|---|
| A checksum, and a rebuild from the objects | Pointers and tag sequences cannot be rebuilt offline, so the robot could not start its image |
| A reserve file that is deleted on ENOSPC | The process that filled the disk takes the space first; the reproduction appends every 0.2 s |
| Two padded copies, overwritten in place one after the other | Chosen. It needs no block on ext4 and XFS; btrfs copies on write |

The older copy is written first, so a power loss never tears the only current one. Unequal copies replace the marker file as the sign that
a reader must sync. Pin files became byte-range locks on the store directory, so a start writes nothing to the store.

A failed read now makes an object suspect. It stays in place and counts as missing, in memory if no marker can be written, until a
direct read succeeds or a verified copy replaces it. A digest mismatch is confirmed by a second, direct read. `POSIX_FADV_DONTNEED`
was not enough for `wisp verify`: it skips mapped pages, which are those of the running application.

ext4 refuses even `unlink` and `rename` for a name whose inode is damaged. The shard directory is rebuilt from hardlinks and exchanged.

Before Linux 5.17, `syncfs` drops errors of the journal commit and the cache flush. An `fsync` of a new file now follows it. This is
from the kernel's source; no test here provokes it.

## Free space

Refusing every update below a default minimum would block the fix for a build that fills the disk. The default therefore removes
older images below 10%, but delays only an update that would leave less than it takes. An explicit `--min-free` is strict.
