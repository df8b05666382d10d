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
