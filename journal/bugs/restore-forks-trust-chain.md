# A restore with outdated keys forked the trust chain

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** A cluster was restored with a copy of its directory from before `keys retire`. After the next rotation, robots received
no release.

**Cause.** The restore compared only the cluster ID.

**Fix.** A snapshot has the number of key changes, and a restore refuses a cluster with fewer. `--accept-outdated-keys` keeps the data
reachable if the newest keys are lost. Changes after the newest snapshot, and snapshots of earlier releases, are not covered: the backup has no
record of them.

**Cost.** One field and one flag.

**Test.** `TestRestoreRefusesOutdatedKeys`.
