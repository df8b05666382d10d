# Starts that look up no object, without an agent

## Problem

A start asked the agent, which watched the store with inotify, whether any object had changed. Without an agent, and so at every boot, it
looked up each file: 0.51-0.61 s warm and 1.2 s cold at 180,000 files, against targets of 0.2 and 0.5 s. Root could also overwrite an object.

## Options

| Option | Defect |
|---|---|
| Checking while the container starts | It has run before it is refused |
| A read-only bind mount over the store | It ends at a reboot, and `rm -r` fails on it too |
| Listing the 256 directories | It misses a write, and by calculation reads 13 MB of names |
| fs-verity | Needs a filesystem feature and a kernel option that cannot be assumed |
| **The immutable flag, and a checksum of the directories' inodes** | `rm -r` fails, so `wisp wipe` exists. Tests and the lab must clear flags |

These were compared by analysis. The flag had been [rejected](update-fixed-cost.md#skipping-the-lookups) for that cost, but nothing else
prevents a write while no process runs.

## Details that decided the design

- **Who may renew the seal.** A process that compares a directory before its own change and records it afterwards would cover another
  process's deletion in between. So inotify stayed, and only the query socket went: a watcher writes the seal if it has seen no other event.
  It also keeps updates cheap where the flag is unavailable: without root, and in the lab's hardlinked stores.
- **Timestamps are coarse.** A deletion within the same tick as the seal leaves the ctime equal. The watcher therefore sets each
  directory's mtime to a constant, which any change replaces.
- **Wrong guess:** setting that mtime would cause only `IN_ATTRIB`. Without the atime, the kernel reports `IN_MODIFY`, and each seal invalidated itself.
- **The seal is not synced.** After a power loss it is equal or it is not; the second costs one slow start.

## Result

180,000 files on 4 cores of an idle VM, medians:

| | Unsealed | Sealed |
|---|--:|--:|
| `wisp run` without an agent, warm | 0.63 s | 0.18 s |
| The same, cold | 1.68 s | 0.35 s |

Setting the flags was 5% of the samples in a first pull of small files. `wisp pull` without an agent also trusts the seal, and skips its check of all images.

## What was lost

A start by root beside an unprivileged agent now looks up every file. And a write after `chattr -i` is found by the agent's next poll, not by
the start itself. `TestContainerdRefusesCorruptImageUntilRepaired` made such a write; it now requires the write to fail, and then replaces the file.

That broke a promise, so [starts look up every file again](bugs/sealed-store-starts-rewritten-file.md). Updates still use the seal.
