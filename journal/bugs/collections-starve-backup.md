# Collections starved a backup

**Found by.** An independent tester (a model), in the part "known".

**How it showed.** With several collections a second and a slow link, a backup failed after 20 attempts, or reported intact versions as
lost.

**Cause.** A backup pinned nothing.

**Fix.** The export stores the snapshot's roots as an object and pins them, and repeats if a version was deleted meanwhile. The command
renews the pin and releases it. Retention still deletes the versions: otherwise a daily backup could suspend a daily collection forever. If
the pin cannot be written, as on full disks, the backup runs without it.

**Cost.** One pack for each backup. A killed backup keeps its files for 10 minutes. Nodes of earlier releases ignore pins.

**Test.** `TestExportedSnapshotSurvivesCollectionsUntilItsPinEnds`.

## Again, with packs

Backups of packs took no pin, and the reproduction script failed again: each of 20 attempts lacked only the newest pack, and a collection removed that within the round trip of 400 ms.
The test above covered only format 1.

| Option | Result |
|---|---|
| Pin the roots, as in format 1 | Rejected. The objects stay, but a collection still rewrites their packs |
| Pin all packs | Rejected. A daily backup could suspend a daily collection forever |
| Pin the packs that are written after the backup's start | Chosen. They are all that the second attempt lacks, and have little garbage |

**Cost.** One record in etcd for each running backup. After a killed backup, packs that were written since its start are not collected for 10 minutes.

**Tests.** `TestBackupFinishesAlthoughEachExportIsCollected`, `TestPinKeepsOnlyPacksThatFollowIt`.
