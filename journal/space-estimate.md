# One estimate of the disk space for decoding

## Problem

An independent tester (a model) rolled a build back during its download on a small disk, and released a hotfix that edits the same files. That showed three faults,
and a known issue had the same cause: each caller had its own idea of what decoding writes.

| Symptom | Cause |
|---|---|
| Free space fell up to 6 MiB below `--min-free` | Decoding the cancelled plan did not count temporary files |
| In 3 of 19 runs, 25 or 47 MB crossed the uplink twice | While the leader decoded the bases, their temporary files counted both as used and as reserved. A concurrent installation then saw a shortage although it had nothing to copy, and silently evicted the plan that was being decoded |
| A resumed hotfix stalled, or replaced its deltas with whole files | The attempt asked for the space of files that it had already stored, and that it had itself protected from collection. After that failure it retried before the leader had restored the manifest of the cancelled build, and reported the plan as exhausted |
| A resumed update needed more space than its first attempt | Temporary files only had to be free at the start, when a first attempt knows few of its segments. That attempt could therefore use `--min-free` |

The first guess about the second fault was that the installation's reservation, for files that no robot held, took the leader's space. That reservation did exist, but holding it for
seconds made no search fail. Delaying the leader's first file by 4 s showed the eviction in the first run; the same delay now repeats nothing. Evictions are logged since.

## Options

- **Count the temporary files of the cancelled plan.** Alone, that trades the first fault for the second: 45 MiB of segments, 45 MiB of files and the temporary files do not fit in the tester's 95 MiB.
- **Waive them for a resumed attempt.** That uses `--min-free`.
- **Reserve a temporary file for each bundle that is decoded ahead.** It is taken before the later segments are known, and would then cause their shortage.
- **Suspend the installation while the leader decodes.** It can start again at any time, and the opposite order evicts the cancelled plan.
- **Commit the restored manifest.** A collection can remove it again, and unreferenced content makes later updates search the site.

None of these was built.

## Decision

`decoderEstimate` serves first and resumed attempts, archives and cancelled plans.

- Temporary files are reserved for the whole attempt, so the check of each new segment includes them. A `spool.Meter` deducts those that exist, which would otherwise count twice.
- Most of them only let the bundles of one file be decoded concurrently. That is done if it fits even with the largest segments that are possible. Otherwise those bundles are decoded in order, straight into the file.
- In that case the attempt also skips the bundles whose files are stored, if it has the target's manifest. Without the manifest, nothing protects those files from collection.
- While no robot lists an image, an installation first asks which files its peers hold, and reserves only those.
- A plan with a base that no robot lists is exhausted only by an attempt that starts after the leader has opened it. The leader lists its unopened plans, so a leader of release 3, which lists none, gets the earlier behavior.

## Cost

On a disk with less than about twice an update's files free, one large file is decoded on one core, unless peers share the work; its speed was not measured.
A first attempt that needs temporary files in any case, as for a large executable, now waits where it could have used `--min-free`. An installation without a holder makes one more query on the LAN. The uplink carries nothing new.

A stored file is still decoded again if it is the base of another file of the update, or shares a group of bundles with a missing one.
An installation that really lacks space, for files that a peer holds, can still evict a cancelled plan while the leader decodes it.

## Tests

`TestResumedUpdateNeedsTheSameSpaceAsItsFirstAttempt`, `TestResumedUpdateNeedsNoSpaceForItsStoredFiles`, `TestReceivedBundlesAreDecodedAheadOnlyIfTheirTemporaryFilesFit`,
`TestBundlesInTemporaryFilesDoNotCountTwice`, `TestInstallationReservesNoSpaceForFilesThatNoRobotHolds` and `TestPlanMayRegainAnUnlistedBaseUntilTheLeaderHasOpenedIt` have no race.
`TestResumedHotfixKeepsItsBasesFromACancelledDownload` and `TestBasesFromACancelledDownloadAreDecodedWithinMinFree` run the programs; before the change they failed in 2 of 2 and 1 of 3 runs.
