# Every promise and its check

A model that wrote none of the product read the requirements, the README and `docs/`, listed what they promise, and looked for
a check of each. Lowercase names are [history checkers](../docs/internals/fault-testing.md) or their schedules. Most tests were matched by
name, not reread. Speed and size figures are measurements, and are in [the benchmarks](../docs/benchmarks.md). The runs are in
[fault-runs.md](fault-runs.md#deltas-striping-and-the-final-check).
This list began with release 1. [The reference](../docs/reference/promises.md) has the current one.

## Registry

| Promise | Check |
|---|---|
| An acknowledged push survives a node's loss, a power loss of all nodes, and collections | `durable-push`, `TestSchedulesKeepEveryCommittedObject` |
| A push is acknowledged only on two disks | `TestOneReachableNodeAcknowledgesNothing` |
| A failed push moves no tag, and an interrupted one resumes | `TestPushCommandMovesTagOnlyOnSuccess`, `TestPushResumesAfterInterruption` |
| Tags are linearizable, also through a site's leader and with rollouts and pins | `linearizable-tags`, `TestStagedRolloutNeverLowersASequence` |
| Sequences survive deletion, and a repeated request applies once | `linearizable-tags`, `TestPrunedRequestIsNotAppliedAgain` |
| A node without a quorum refuses | `partition-safety` |
| An old or empty disk does not vote | `stale-majority`, `TestRolledBackDiskDoesNotVote`, `TestEmptyMajorityDoesNotBootstrap` |
| A forced quorum needs confirmation and raises sequences | `TestOperatorOverridesRecoveryRule`, **`TestDestructiveCommandsRequireTheirPreconditions`** |
| A node's failure stalls a client for at most 5 s, and restarts no download | `bounded-stall`, `single-transfer`, `scenarios/node-failure.toml` |
| Replicas are repaired and scrubbed unaided, and reads are verified | `convergence`, `TestScrubRebuildsPackFromDifferentlyCorruptReplicas`, `TestDamageNeverYieldsWrongContent` |
| `fsck` names damaged versions | `TestCheckNamesEveryVersionWithCorruptFile` |
| Nodes restart, join, drain and leave under load, and a drain can be cancelled | `TestRollingRestartFailsNoOperation`, `TestEveryNodeIsReplaced`, **`TestDestructiveCommandsRequireTheirPreconditions`** |
| A full disk or metadata quota damages nothing | `full-disks`, `TestCollectionRepacksOnFullDisk`, `TestWritesContinueWhenHistoryReachesQuota` |
| Tagged and reported versions are not deleted | `TestVersionDeletionExcludesTagging`, `TestRetentionKeepsReportedVersionAndOneTaggedDuringTheRun` |
| Collections may overlap or be interrupted, and stop at an unreadable page | `slow-collections`, `TestCollectionFinishesInterruptedOneWithNodeDown`, `TestLostPageStopsCollectionUntilVersionIsPushedAgain` |
| A plan stays available while a site downloads it | `TestPlanOutlivesItsVersionOnlyWhilePinned`, **`TestPinnedPlanKeepsTheBasesOfADeletedVersion`** |
| Sites share plans, and get only their own codecs | `TestSitesWithDifferentHistoriesShareThePrecomputedPlan`, `TestRobotWithOlderCodecsTakesOver` |
| Overload is refused with `Retry-After` | `TestRequestsBeyondTheLimitGetRetryAfter`, `TestFullQueueAnswersRetryAfter` |
| An OCI image returns byte for byte, also after its layers became recipes | `durable-push`, `TestConformanceSuite`, `TestCollectionReplacesLayersWithRecipes` |
| `keep_original_layers` prevents that conversion | **`TestCollectionKeepsOriginalLayersIfConfigured`** |
| Uploads continue on any node, and artifacts never replace images | `TestChunkedUploadResumesOnAnyNode`, `TestArtifactCannotReplaceImage` |
| Flattening equals `umoci unpack`, and bad input is refused | `TestFlattenEqualsUmociUnpack`, `TestInvalidPushCommitsNothing`, `TestScanEnforcesLimits` |
| Backups are consistent, and robots continue after a restore | `TestBackupIsConsistentDuringCollection`, `TestRobotsContinueAfterRestore` |
| Scopes, revocation and key rotation take effect | `TestRoutesEnforceScopes`, `TestEveryEndpointAgainstEveryScope`, `TestRevokedRobotLosesRegistryAndPeers`, `TestRobotsFollowKeyRotations` |
| The documented metrics exist, and reported text stays text | **`TestDocumentedMetricsAreServed`**, `TestSitePageShowsReportedTextAsText` |

## Sites and robots

| Promise | Check |
|---|---|
| Missing bytes cross once, and a fault repeats at most 1 MiB | `single-transfer`, `TestSimulatedFaultsCostOneWindowEach`, `TestEachFailedLeaderCostsOneWindow` |
| An update costs roughly the bytes that changed, also under faults | **`deltas`**, **`delta-sites`**, `TestUpdateCostsWhatDiffReports` |
| A split site downloads once | `lease-fencing`, `TestSplitLANDownloadsOnceAndKeepsItsLeader` |
| A holder that reaches the registry does not time out | `TestHolderThatReachesTheRegistryDoesNotTimeOut`, **`TestProbeNamesTheHoldersThatTheChallengerReaches`** |
| Bytes after the holder timeout are counted | `TestBytesAfterHolderTimeoutAreCounted` |
| A slow, hung, full or corrupt leader is replaced | `TestSlowLeaderYieldsWithoutRepeatingBytes`, `TestLeaderWithHungDiskYields`, `TestLeaderWithFullDiskYieldsAndRecovers`, `TestCorruptLeaderIsReplaced` |
| Takeovers and dropped connections have time limits | `scenarios/leader-takeover.toml`, `scenarios/dropped-connection.toml`, `TestIdleSessionDetectsDroppedConnection` |
| No unverified data is used, and a bad peer slows nobody | `corrupt-segments`, `TestCorruptPeerIsSkipped`, `TestFetchSkipsSlowAndHungPeers` |
| A lost base or a decoder defect costs only bytes | `TestUpdateSurvivesLossOfOnlyRobotWithBase`, `TestDecoderDefectFallsBackToWholeFiles` |
| Rollbacks and new robots need no download | `TestUpdateJoinAndRollbackTransferEachFileOnce`, `TestSiteWithoutUplinkSpreadsImage` |
| An update finishes if the tag moves, and a rollback cancels it | `TestRestartedRobotFinishesUpdateAfterTagMoved`, `TestRollbackCancelsUpdateAndKeepsItsBytes` |
| Other sites are refused, and a clock at 1970 works | `TestOnlyRobotsOfTheSiteAreServed`, `TestRobotsWithClockIn1970EnrollAndUpdate` |
| Uplink limits hold | `TestUplinkLimitsHoldAndSlowDownloads`, `TestWindowsUseTheSiteTimeZoneAndSpanMidnight` |
| Archives are verified, and respect newer tags and pins | `TestArchivesSeedASiteWithoutUplink`, `TestArchiveDoesNotOverrideAPin`, **`TestRetiringKeysInvalidatesArchives`** |
| A robot starts the old or the new image, without agent or network, and a running container never changes | `atomic-image`, `partition-safety`, `TestEveryRuntimeKeepsRunningDuringUpdates` |
| A robot's sequence never decreases | `monotonic-robots` |
| A damaged image is refused and repaired | `TestDamagedImageIsNotStartedOrListedUntilRepaired`, `TestVerifyRepairsFromPeerOrRegistry` |
| The store is scrubbed periodically | **`TestStoreIsScrubbedDailyAndDespiteShortUptimes`** |
| Local collection keeps current, previous and mounted images | `TestCollectKeepsCurrentPreviousPinnedAndReservedContent`, `TestStoppedContainerSurvivesRebootAndCollection` |
| Mounts are exact, and neither containers nor images can affect the store | `TestMountAndExportEqualUmociUnpack`, `TestWritesDoNotReachStore`, `TestImageOverlayInstructionsHaveNoEffect` |
| An export appears atomically | **`TestExportedDirectoryIsNeverVisibleWhileIncomplete`** |
| The update lock defers activation, and a failed health check rolls back | `TestUpdateLockDefersActivation`, `TestFailedHealthCheckRollsBackWithoutNetwork` |

## What was missing

Checks in bold are new. Three of those promises did not hold:

- **Deltas during a collection**: defects 8 and 9 in [fault-runs.md](fault-runs.md#deltas-striping-and-the-final-check).
- **Live holders.** Another review found that two fields of the probe request shared a CBOR key, so both were dropped. The
  simulation and the state machine's test bypass that encoding, and passed. An idle leader's probe also took 12 s instead of 2.5 s.
- **Scrubbing** first ran after 24 hours of uptime, so never on a robot that is powered off every night. The first delay is now random.

Mounts on Linux 5.10 still have no check.
