# Damage to packs and backups

## Deleting by record

Release 1 deleted every file that the catalog did not list. A checkpoint of the metadata revision was meant to catch a rollback,
but one start with an unmounted metadata directory defeated it: the node cataloged its packs again under new names in the empty
store, and when the real store returned, those names were unlisted and its revision was higher. Every pack was deleted.

| Option | Verdict |
|---|---|
| A better checkpoint | Rejected. It still concludes from an absent record, and the checkpoint is itself a file on the damaged disk |
| Keep unlisted files for some days | Rejected. Safety would depend on a clock |
| Put the creating revision into each file name | Rejected. A rollback assigns revisions again |
| Record a retirement in the transaction that unlists a replica | Chosen. The evidence rolls back together with the record |

Retirements must not accumulate, so each node deletes its own every 10 minutes. A disk that is rolled back further than that has
files without any record, and so has every node after a rollback of the metadata. The two cases cannot be told apart, so both are
cataloged again and left to a collection. The cost is that old garbage is replicated once more. The first version of this adoption
checked only the pack's table. That would have cataloged a corrupt chunk under a new, matching checksum, and later pushes would have
relied on it. It now verifies each chunk.

Retirements alone do not fix the unmounted directory: a collection in the empty store would retire the adopted packs, correctly by
its own records. The store therefore has a random ID. A node with packs of another ID could serve and leave them alone, but it would
acknowledge pushes that vanish with the next mount, so it exits instead.

Two guards of the collection simulation were removed (an uploading record protects its files; cleanup reads a current catalog).
Without either, a file is now adopted instead of deleted.

## A failing disk

The index was rebuilt only on Pebble's corruption event, which a read error does not raise. Any error now counts, except exhausted
space, descriptors or memory, which a rebuild would not change. A temporary error thus costs one needless rebuild. Pebble exits the
process when a manifest write fails and retries a failed flush forever, so write errors are diverted before it sees them. An index in
memory would keep such a node serving, but it grows with the whole cluster's objects; the node refuses instead.

A node without inodes reported free bytes, so it stayed assigned, and reread the same packs at about 100 MB/s. Counting inodes fixes
that one cause. Remembering the last failed write fixes all of them, and a test write ends the state. A test write can pass where
replicas fail, so the delay doubles in that case, which limits the waste to four packs in 30 s.

Replicas are not read back when they are written. That would add a disk read to every push, to protect against one disk, which
the second replica already covers.

## Backups

After a failed writeback Linux keeps the correct bytes in clean pages, so the rehash of release 1 accepted files that the disk had
lost. All reads now use `O_DIRECT`. A sync for each of 180,000 files is avoided: a new file replaces nothing, so it is renamed at once
and read back after one `syncfs`. Only a file that replaces another is synced and read back first. A run that failed before its
`syncfs` left the error for the next run, which then failed on a healthy disk; each run now starts with a sync whose result it ignores.

CPU seconds of the client for 20,000 random files (204 MB), in three alternating runs on a machine at a load average near 100:

| | Release 1 | With reads from the disk |
|---|---|---|
| First `backup create` | 5.7, 18.4, 11.6 | 12.4, 14.9, 17.5 |
| `backup verify` | 1.3, 1.4, 1.4 | 3.3, 3.7, 4.0 |

`manifest.Walker` stops at the first unreadable page and forgets what it has visited, so naming every damaged version with it is
quadratic. The backup has its own walk, which keeps each page's children and propagates failures upward once.

A restore could keep the records of a damaged version or drop them. Keeping all blocks collections until an operator deletes each one.
Dropping all silently removes tags. Unused versions are dropped, and those in use are kept and named.

## Restores

A check at the start of a collection is not enough, because a paused collection outlives it, and other jobs write too. `Commit` adds a
condition instead: a write to a table that a restore fills requires that no restore is active, and every write of a collection requires
the restore state that it started with. The restore's own steps use the same condition, so a superseded one writes nothing more.
