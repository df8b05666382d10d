# The size of etcd with a long history

## Where the bytes were

40,000 versions with 20 layers each, one pack for each version, and 1,900 cached updates (`wisp-lab collection --files 1800`), as keys and values:

| Table | Before | Now |
|---|--:|--:|
| `versions` | 39 MB | 16 MB |
| `packs` | 8.1 MB for 41,900 | The same; 6 TB in packs of 128 MiB are 47,000 |
| `tag-history` and `tag-log` | 9.1 MB | The same |
| `requests`, which are pruned after 30 days | 4.5 MB | The same |

The published 148 MB had no layers at all. Most of it was etcd's ten minutes of history, because the lab stores two years of pushes in minutes.
With layers the file had 177 MB. The first guess, that tag history was the largest part, was wrong.

## Layers

They serve one statistic, the bytes that Docker would have pulled.

| Option | Verdict |
|---|---|
| An object in a pack | Another pack and another root for each push, and a pack read in the path of status reports |
| Drop them from old versions | After a rollback the statistic would count every layer, in Wisp's favor |
| **6 bytes of each digest** | Chosen: 11 bytes a layer instead of 41. Layers are compared only among one robot's images |

## Tag history stays in etcd

A move costs 230 bytes in both tables, so 400,000 more moves fit the budget. In packs, every read of a tag on a restarted node would depend on packs being readable, and a lost pack would lose withdrawals,
which cannot be pushed again. Compressing old entries in etcd gains little, because each has a digest. Reconsider this for a fleet that moves tags ten times as often as it pushes,
or whose history from release 3 has the site lists of many large rollouts.

## Packs

Pushes still write packs of at most 16 MiB, which keeps their memory and latency. Collections merge them.

- Condemning first, as for garbage, would make a push upload up to 1 GiB of live files again. So a merge copies first, and the usual sequence then finds the copies as duplicates. That reads each byte twice, and adds nothing to the safety argument.
- The newest 4,096 small packs stay, because their objects are expected to expire most often, and each merge is copied into backups again. Neither number was tuned.
- Merging 6,000 packs with 733 MB of small files took 60 s on a busy machine. A first limit of 128 GiB a run could thus have taken hours; it is now 64 GiB or 2 million objects. 6 TB of earlier packs take about 90 runs.
- A pack also ends at 16,384 objects, because a push waits for the index to catch up.
- A builder that joins its chunks at the end needs 256 MiB for such a pack, for each concurrent upload. The repacker now writes into the final buffer, one pack at a time.

## Half-empty pages

With 38 MB of records, the file still had 106 MiB in use after etcd's compaction, and missed the target of 96. Compaction deletes superseded revisions between current ones, and bbolt merges a page
only below a quarter full. Those pages count as in use, so the rule for defragmenting, 256 MiB unused, never applied. The current revisions of such a file, rewritten offline, took 54 MiB.

A node now also defragments a file above 64 MiB that is 1.5 times its records, and has grown by a quarter since the last time. That left 63 MiB, and a restart fell from 7.1 to 4.1 s (one run each).
