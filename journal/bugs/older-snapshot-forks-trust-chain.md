# The restore of an older snapshot accepted outdated keys

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** As in [restore-forks-trust-chain](restore-forks-trust-chain.md), with `--snapshot 1` from before a `keys retire` that snapshot 2 recorded.

**Cause.** The check used only the selected snapshot's number of key changes.

**Fix.** It uses the highest number of all snapshots. A key change after the newest snapshot is still not detected.

**Cost.** None.

**Test.** `TestRestoreRefusesOutdatedKeys`.
