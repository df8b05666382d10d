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
