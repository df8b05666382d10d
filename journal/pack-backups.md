# Backups of packs

## Problem

Format 1 stored one file for each object, and each run rehashed all of them: 4.9 CPU s for 1.5 GB without a change, so 13 CPU hours and 200 million files for the real history.
It also kept several maps of all digests.

## Design

The catalog at the metadata's revision contains every referenced object: that is the invariant of collection. So a run lists blobs, copies the missing packs, and walks nothing.
It needs no pin either. If a pack is removed first, newer metadata lacks only the packs written since.
That was wrong under frequent collections, which also remove those: see [the pin of new packs](bugs/collections-starve-backup.md#again-with-packs).

| Question | Options | Choice |
|---|---|---|
| Name of a pack | Its ID; its content | Content. A restore gives new IDs, and the next backup must not copy everything again |
| List of snapshots | A mutable index; the blobs' names | Names, so that an object store needs no conditional write |
| Verification | All, each run; a share | 2% and at least 4 GiB, oldest first. A thirtieth of 6 TB would take 7 minutes at 500 MB/s, and a fiftieth 4. The order is by snapshot number, not by clock |
| Finding an object | An index in the backup; a temporary one | Temporary. Only `verify` and damage need it, and a stored one would be a second format |

## What went wrong

- **The first backup after a restore copied 2 MB again** in a test with a 2 MB image. The planner had stored the image's first-pull bundles, and a copy of all packs has every cache.
  Leaving the planner's packs out is not safe by itself, because a push may find one of its files there: an image can contain a seed archive. So such a pack is flagged,
  and confirming a reference clears the flag first. Release 3 would not clear it, so it is set only in format 4.
- **"The catalog has everything" is false after a restore of a damaged snapshot.** That registry has no damaged pack, and still lacks a file. Runs therefore walk the versions
  unless they follow an intact snapshot of the same restore.
- **An existing test required that a backup keep what the registry has lost.** With files by digest that was free. Now a run that finds damage indexes the packs of earlier snapshots, and lists those that it needs.
- **`verify` promised that the next backup repairs its findings,** which a share of 2% does not. It now leaves an empty blob for each damaged pack.
- **Raising the index's version took away the way back from an upgrade,** because release 3 then refuses its own snapshots. Not raising it would let release 3 restore an old snapshot as the latest. The former index is kept under another name.

## Costs

- Repacking and merging copy bytes into the backup a second time, and nothing prunes it. A history that has been merged takes up to twice its size.
- Losing the end of a pack loses its table, and so all of its files. A separate copy of each table would cost 40 bytes an object, and was not built.
- `verify` reads manifest pages at random offsets. On a rotating disk that is slow for a large history, as format 1 was.

## S3

The blob names needed no change. Three things did not carry over from a directory:

- **An error is not damage.** For a disk, a failed read means a bad sector, so a restore leaves out the versions that need it. With S3, a minute of throttling or an expired
  credential would have dropped intact versions, and skipped the revocations of other snapshots. Returning a typed error would need a check at each of a dozen reads.
  Instead, the bucket cancels the operation's context, which every reader already checks before it records damage. Only `NoSuchKey`, `InvalidRange` and wrong bytes count.
- **No lock.** A lock object needs conditional writes and an expiry. Two concurrent runs write the same packs under the same names, and at worst two snapshots with one
  number, which listing renumbers.
- **No multipart uploads.** A pack is far below the 5 GiB of one request, and interrupted parts would be billed until a lifecycle rule removes them.

The instance metadata service is asked only on request. Otherwise a missing key would cost a timeout, and send requests to an address that the operator never named.
