# Review of changed tests

A replaced test must be as strict as its predecessor, and a regression test must fail without its fix. A model that had written none of
these changes checked both at 72599c1, by reading and by removing code with `go test -overlay`.

## Changed and replaced tests

| Change | Verdict | Evidence |
|---|---|---|
| fe275f5: the simulated robots report `PartIDs` | As strict | An ID is equal exactly for parts that share storage, and zero without a descriptor, as in `DescribePlans`. No checker, limit or random draw changed |
| fe275f5: the workload's registry logs sent segments | Accepted | Seed 6245 still fails without the log, so the model was corrected and not the product. A real node records itself as a sender and logs what it sends, so the old model was in a state that cannot occur. The new one logs a whole credit at once, as with large socket buffers. Logging each segment only at its delivery, the other extreme, passes the same 11 seeds |
| 65c58d6, b07acb4: the follower's daily check | **Weaker; repaired** | The new test called the timer loop with a stub. The package's tests passed if `Run` never started the loop, and if the answer was discarded. `TestRunningFollowerDialsTheRegistryWithinADay` and `TestRegistryCheckAppliesTheRevocationsInItsAnswer` fail for those |
| 0762d58: one test for a move and a restore with an external etcd | Stricter | It fails if the metadata is always kept and if it never is, and adds a second move and an empty disk |
| 7096e24: the returning robot | Stricter | It requires a signature error instead of any error |
| e1b0967: `pack-fsync` also replaces direct reads | Accepted | No checker changed, and the guard's own pattern must still match. It shows that `durable-push` detects unsynced replicas, not that it would detect the removal of the fsync alone |
| e1b0967: `segment-verification` expects `single-transfer` | Accepted | Every checker still runs in each fault run, and the unmodified product passes `corrupt-segments` |
| 4ef2f33: no continuous pulls during the upgrade from release 1 | **Weaker; repaired** | Release 1 cannot pull from an upgraded node, which the test asserts. But no upgrade ran under pulls any more. `TestRollingUpgradeFromRelease2FailsNoOperation` has the former load |
| 4dcd339: a log line instead of an exit | As strict | With a client that accepts retired authorities, the line names another error, and the test fails |
| 5b51fc4: an export may call a corrupt object missing | As strict, by reading | The export must still fail, and name that object instead of the word "digest". `TestExportRefusesNonEmptyDirectoryAndCorruptImage` covers the verification without an agent |
| 3be7097: a cancelled build's similar file | **Weaker; repaired** | The first credit had to be for the cancelled plan, and then any credit. The added case passed without any credit, so it would have passed a stall. Both cases now need credits, and only for the expected plan |
| 2a0ce34: 1 MiB for each simulated fault | Accepted; **one limit repaired** | 1 MiB is the promise, and a window of 1,056 KiB fails 4 of the 300 default schedules. The [first review](site-engine.md#review-of-the-checker) relied on tests that require 960 KiB, but they read the product's constant, and passed with 992 KiB. They now have the number |
| The random schedules' idle limit of 20 s and more | Accepted, by reading | The promise of 10 s is for one failure of a leader. `TestSimulatedFailureOfLeaderOrHoldersIdlesTheLinkBriefly` requires exactly that for eight faults, splits included |

## Regression tests without their fixes

| Fix | Removed | Result |
|---|---|---|
| 0762d58 | The proposal of a used instance ID, and the copy of `keep_original_layers` | All three tests fail |
| fe275f5 | Each of its six changes alone | Four fail listed seeds. **No listed seed failed** without the choice by received bytes, or without the repeated comparison. `TestFileIsFinishedInTheStoppedPlanThatHasMostOfIt` fails without either |
| e713a0b | The whole fix | Seed 11766 fails |
| 7096e24 | The fetch of the chain; the second verification of the archive | The test fails for each |
| c59653f | The probe at the start | The test fails |
| 65c58d6 | The revocations in the registry's answer | The test fails. The agent's half is in the table above |
| 5802ff2 | The first alert and the short first delay | Both tests fail |
| f5fd7e3 | The whole fix | The test fails |

## Changes from 72599c1 to 61a1a77

These were judged only by reading the hunks that remove or change an assertion or a test.

| Change | Verdict |
|---|---|
| 6aa2fe4: `TestSealOutlastsUpdatesCollectionsAndItsWatcher` no longer requires a start without opened objects | Accepted. That shortcut was the bug. The test asserts the seal directly, and the start must still succeed |
| 25c9e58: a hung disk fails readiness eventually, not by the end of a read | Accepted. The read no longer waits for that |
| a9c063a: a rebuilt index of release 1 needs `--snapshot` | Accepted as a recorded cost. The restore must still be complete |
| 6c49b86: the known issue expected plain `wisp prune` to remove cancelled downloads | A changed expectation: that still keeps them, and `--downloads` removes them |
| 266597c, 6264720: a robot must prove newer keys | Accepted. The refusal is now tested with real processes |
| 3c92fea, a3581ac, c927063: known issues became plain tests | Accepted. Each leaves a narrower known issue with its own test. In 3c92fea that is the former test's own case, so the plain test is of a simpler one |
| The others | As strict or stricter |

## Second review of seven changes, at e28ef66

Another model that had written none of them compared each test with 72599c1, and removed code with `go test -overlay`. None needed a repair.

| Test | Verdict | Evidence |
|---|---|---|
| `TestHungDiskCountsAsANodeThatIsDown` | As strict | Readiness must fail within a minute of the read; the limit of 2 minutes for all calls remains. It fails if readiness ignores the disk |
| `TestKnownIssueFirstReadFromAHungDiskExceedsTheStallLimit` | Narrowed to the open case | The limit is still 5 s, and the remote read takes 10 s. The former, local case is now `TestReadsDoNotWaitUntilTheLocalDiskCountsAsHung`, which bounds ten reads by 10 s, not the first by 5 s |
| `TestInterruptedOverrideReplacesNothing` | As strict | Only the cancellation after the last assertion is gone. It loses its key if no log is provisional |
| `TestIndexOfRelease1IsRebuilt` | A changed expectation, by reading | It requires the refusal, which names the latest snapshot, and then the same complete restore |
| `TestRebuiltIndexHasIncompleteSnapshotsInOrder` | As strict, with the same refusal for release 1 | It fails if snapshots are ordered only by time |
| `TestRotationIsRefusedOnceARobotProvesNewerKeys` | As strict, and adds the retirement | Without the guard, it still waited for the refusal when the run ended at 100 s. `TestUnprovenTrustNumberBlocksNoRotation` and `TestRetirementThatARobotProvesCanBeRepeated` have the permitted rotations |
| 44f1466: the planner model adds the shares of equal and similar files | As strict, by reading | The registry does the same. The model rounds each share up separately, so its sum can be 0.1% of a bundle higher. No checker, limit or random draw changed |

## Changes to the fault runs and the collection simulation

A model that had written none of them read 0707161, fa3184c, e725eda and 0cbde00. No checker was weaker, but two workloads were.

| Change | Lost coverage | Repair |
|---|---|---|
| 0707161 | A rollback to a stored image has no missing bytes, so the progress that triggers a fault divided by zero | Triggers use the changed bytes again. The checker's limit still uses the missing ones |
| fa3184c | Restarts displaced a third of the erasures, isolations, corrupt reads and drains, and more schedules lost a disk | Half of the schedules draw the former faults alone, and CI runs twice as many |

## Changes from e6bd692 to aad1ba1

A model that had written none of them read every changed test, checker and workload. Two tests were weaker, and are repaired.

| Change | Verdict | Evidence |
|---|---|---|
| 94c25f7: the plain test stops the replica, which the known issue kept running | **Weaker.** It now has both cases | Run |
| caf6f3c: ten reads within 10 s replace one within 5 s | **Weaker:** a `readHedgeDelay` of 9 s would pass. The test now bounds that constant by 5 s. It measures no read | Run |
| 2fb191a: the test of b849fca has files of 32 KiB | As strict. `TestTemporarySizeCoversRepeatsOfRepeats` has the former periodic file, but no small disk | Fails without the fix |
| 68c9625: fault triggers and draws | Stricter. The checker's limit is unchanged. Of 200 schedules, 100 have restarts, partly with other seeds than before | Only read |
| 39d30c8: exports follow the split | As strict. All three robots' files are verified, with the same byte limit, but after the LAN has healed. The split is shorter by two exports | Only read |
| 1a77c6b, 69cffd3: unmounts are repeated, and mount points removed | Accepted. Only `EBUSY` is repeated, for a minute, so a lasting leak of a descriptor still fails | Only read |
| f83cd01: reserved ports | No assertion changed | Only read |
| 66c9983: `TestVersionTagsSelectOneRelease...` calls `store.Activate` | As strict. The command now fails without an agent, which two new tests require | Only read |
| 66d4492: two seeds of a known issue | Accepted. They moved to the plain test. The two that replace them are new failures | Only read |
| 44da6c2: restored push and admin tokens no longer read | A changed expectation, which is the fix | Run |
| 0dec3a7: a silent node of a new cluster counts as upgraded | A changed expectation. A node that answers as release 2 still prevents that | Run |
| 7d2424b: a replaced node must not start | Accepted. The test waits only 2 s for the start, so a slow start would hide a fault; the fence has a test without a timeout | Run |
| eddeb7c, d93af87, 3439872, b7034dd, ffee527: known issues narrowed | Accepted. Each has a plain test and a narrower known issue. In d93af87 and 3439872, that is the former test's own case | Plain tests run |
| `TestChecksumsFollowASnapshotFromTheLeader`, `TestScrubFindsDamagedFilesOfARunningMember` | As strict, and stricter | Run |
| The others | As strict or stricter | Only read |

Most new tests with processes, mounts or clusters also passed 3 to 50 runs with `-race` on three overloaded cores. The three that need `-containerd-store` did not run.

## Three fixes of flaky tests, and changes from 42e3137 to a85d8d8

The reviewer was a model that did not write the changes. It read every changed test, and mutated the product where reading left doubt.

| Change | Verdict | Evidence |
|---|---|---|
| 2b24f39: the lagging follower's other requests are blocked | As strict | Without the database's lock, the snapshot test fails |
| 9489da0: three more packages run alone | Accepted. The same tests run with the same flags and limits, under less incidental load | Only read |
| 42e3137: the corrupt base is removed instead | Accepted. It has the same limit, and no longer covers the quarantine itself | It showed its bug in 4 of 4 runs |
| d9bb27f: two budget tests wait 12 and 24 s for a deletion, not 90 s | Accepted. A starved agent could hide a fault, but not fail the test | Each fails without its fix |
| 9ad1ed6: the disk fills at the first `create` only | As strict | Four of five cases fail if the start is repeated on the disk. The former test no longer shows its bug |
| 8526c9b: the test of the mount table hides the loop devices | As strict | It fails if mount tables are not read. The former known issue no longer shows its bug |
| 0aa47ac, 3632b0e: binaries of releases 1 and 2 replace two tests of a restore | Stricter for requests and starts. **Weaker for tags; repaired** in 7012d35 | It failed without the undecodable record among the tokens, but passed without that among the tags. It now requires both in the node's log, and `TestStoreWithoutAFenceReadsNoTagsAfterARestore` fails without the second |
| b312a0a: `TestFailedOverrideOfRelease2ReplacesNothing` became plain, and its log has no lineage; a new scenario of the lineage model | Accepted. The model's checkers and other scenarios are unchanged | The former set-up still loses its write, but neither earlier release's binary contains the key that it stored |
| 044f046: the unsent file of two plans | **Weaker; repaired** in 4a5a2b8 | A random pause added up to 12 s to its 2 minutes. It now waits 108 s after that pause, and passes. The former test no longer shows its bug |
| 044f046: the planner model has `PartialPlans`, and two seeds became plain | Accepted. Those seeds need the model's change, which is the registry's rule. No checker changed | Run with the former model; compared with `findSharedParts` |
| 76a5bcd: three known issues of Docker's containerd store became plain | Stricter. CI skipped them, and now runs them with a mock of Docker | Each fails if containerd's directory is not found. Not run with Docker |
| 76a5bcd: the snapshotter's list of images has the fallback record | A changed expectation. The list is still exact | Only read |
| ab2475d: 128 versions replace eight withdrawals in `TestWithdrawalListKeepsTheLatestVersions` and `TestWithdrawalIsRememberedAfterItLeavesTheRecord` | A changed expectation, which is the fix. Every former case remains, and the withdrawal must still leave the record | Run |
| 83a6c73: the rotation in `TestRetirementThatARobotProvesCanBeRepeated` waits for the second robot | A changed expectation, which is the fix. The test requires the refusal before that | Run |
| 83a6c73: `TestRotationIsRefusedOnceARobotProvesNewerKeys` expects the new error message | As strict. It requires the same refusals | Run |
| 1f69415, c5eab71, 6eacf7c and the others | As strict or stricter. Every former case of the withdrawal table remains | Only read |

Most new tests with processes, mounts or clusters passed 3 to 15 runs with `-race` on four overloaded cores, and none failed.

Four rows had left the README's known issues although their fixes have conditions. The mount without a pin holder needs a loop device, and has a narrower row and a test again.
The three fixes for Docker's containerd store need containerd's directory, and a tag is still deleted and created if its load fails.

## The slow leader's test, at ace2948

`TestLeaderWithASlowDiskTransfersLeadership` timed out once in CI. The suspected cause is a finishing probe that overwrote the test's slow
sample, so that the idle member never probed again. The test now stores the sample at each poll. The author forced that order, with a sleep
of 400 ms before `measureCommit` stores its sample and the lock taken in that window: the former test hung in 6 of 6 runs, the new one in 0 of 6.

A model that did not write the change judged it **as strict**, without repeating that experiment. No assertion or timeout changed. The sample
alone counts as 333 ms, below the threshold of 400 ms, so a real probe must still hang. The stores end before the check of the recovery.
The test fails if `getCommitDuration` ignores a running commit, and without `MoveLeader`. It passed 15 of 15 runs with `-race`.

## Changes from 45e7a1e to c81ddb8

A model that had written none of them read every hunk that changes or removes a line of a test, simulation, checker or scenario. Three had lost a check, and are repaired.
Only the repaired tests were run.

| Change | Verdict | Evidence |
|---|---|---|
| `TestMessagesWaitForAReportOnceTheMappingMayHaveExpired`: two states of reachability instead of three | **Weaker; repaired** | An expired mapping alone is now unreachable, so nothing showed that a message waits. The test requires that again, and fails if `SendMessage` does not hold the channel |
| `TestEveryRobotThatIsNotReadyHasAReason` | **Weaker; repaired** | `waiting` for the update lock is a [documented](../docs/activation.md) change. But any text passed as `BehindReason`, which must now equal the tag's reason |
| 0a74022: the known issue of a large database became a plain test | Accepted; **the open case had no test** | The plain test has a shorter exclusion delay and a longer limit for the restart, but requires the pair, a write and unchanged instances. The former test returns, with a node of release 3 |
| The datagram simulation pushes 64 KiB instead of 224 KiB, and its window follows the path | Follows [the product](path-window.md) | No link, seed, size or limit of an existing test changed. An update of 200 KB now needs credits, as in the product |
| The pushed parts have two segments instead of three | Follows the product | The client accepts no more than `MaxInlineBytes`, which is two segments. The assertions are the same |
| `FuzzParseWindow` moved to the package `window` | As strict | A positive duration replaces different times, and a range of seconds replaces the format. `00:00-24:00` is newly valid. `TestInvalidWindowsAreRefused` has equal times |
| The tests that use `notify.Watcher` | As strict or stricter | Counts and errors are the same. In the test of revocations, a session can no longer end by subscribing late. The hold's test adds a refusal |
| The standby's watchers in `failover_test.go` | As strict | A stream outlasts its handler, so the count falls when the stream ends. Limits and timeouts are the same |
| 35b427b: `hangDatabase` chooses the leader | Stricter | It adds a hung leader. A hung follower's leader is now always the first member, not either of two |
| The rollout model has robots | As strict | The 600 seeds without robots have the same draws, and still check the import. `isSharedWithdrawal` is false without robots |
| The simulated robot has partial images, and reviews plans against them | Follows the product | No checker, limit or random draw changed. The known issue became plain with all its cases, and four seeds were added |
| `TestRemoteDestinationIsRefused` has `gs://` instead of `s3://` | A changed expectation | S3 is now supported. The test calls `backup.Open`, as the commands do |
| f961500: the two known issues of a robot's removal | A changed expectation, which is the fix | A delayed report lists no robot. The removal of a running robot is refused, with real agents. After `--force` it returns, as documented |
| `monotonic-robots` omits the exports of robots with hooks, and `linearizable-tags` omits tags with commands | Accepted | Only the new rollout schedules record enrollments and commands, so the former schedules keep every check. `selected-robots` and `robot-views` check those operations |
| The recovery and lineage models have isolation | As strict | The former scenarios do not enable it. The larger fingerprint table is for the new ones |
| c81ddb8: `TestRuntimeConformance` replaces three tests | As strict | It has each former step, for five runtimes. It starts a container where the test of containerd compared a record's digest |
| `typical-build.toml` starts the image once before its pushes | A changed measurement | The scenario has no limits. Its times omit the verification after a boot, so they are not comparable with earlier ones |
| The edge's tests check idle streams every 100 ms | Accepted | The check is new, and its interval is 5 minutes in the product. No former limit changed |
| `tag set --force` in the test of signatures; the fleet page's texts; the demo's third build | Changed expectations | The registry now refuses that tag without `--force`. The robot must still refuse the image, and every count remains |
| The others | Renames, or new entries in lists of routes | Only read |

From c81ddb8 to b0387bd, one change lost coverage: c84667a kills the chart's pods at the uninstallation, because the last node can take a minute to exit after
a SIGTERM to all three. The test's assertions on the new installation are the same. The delay has [since been fixed](bugs/last-node-waits-for-exited-partner.md), and the test sends SIGTERM again.

## The test of expired pins, at e540f9c

The commit let `TestPushThatOutlivesItsPinsIsRefused` repeat collections for up to a minute, instead of requiring that one frees everything. A model that did not write it judged it
**weaker, and repaired it.** The test now waits for the layer's scan, through a manifest that is refused after that scan, and again requires an empty store after one collection.
The three versions ran against changes of the product, with `go test -overlay`:

| Change of the product | Before | e540f9c | Repaired |
|---|---|---|---|
| None | 60 of 60 pass | 60 of 60 pass | 60 of 60 pass |
| The scan stores its files up to 40 ms later, which is no fault | 13 of 60 fail | 60 of 60 pass | 60 of 60 pass |
| Pins never expire | Fails | Fails | Fails |
| Dead records are not deleted | Fails | Fails | Fails |
| The first collection leaves dead records to the second | Fails | **Passes** | Fails |

So the commit's diagnosis was right, and its test still failed without either guard. For these runs, its timeout was 4 s.

## Changes from e540f9c to 0cc89f77

A model that had written none of them read every hunk that changes or removes a line of a test, checker or schedule. One had lost a check, and is repaired.

| Change | Verdict | Evidence |
|---|---|---|
| 6b54838f: two tests of a robot's removal were replaced, and `TestRemovedRobotIsListedAgainWhenItReturns` calls one query | **Weaker; repaired** | They had required that a report starts the confirmation. The package's tests then passed without the wakeup by a report, and without the timer of the next query. `TestReturnCheckQueriesAfterAReportAndRepeatsItsQuery` fails for each. The limit of three queries is gone, which is the fix. The test of a delayed report still fails if the leader's answer is ignored |
| f5837530: `restart-limit` | Stricter | It exempted agents of release 3, and now refuses any hook of theirs. Its own case has no overlap, so only that rule can refuse it |
| f5837530: `mixed-restarts` does not wait for the agents of release 3 | A changed expectation, which is the fix | The site's other robots must still run each version. Faults, limits and timing are the same |
| f5837530: the mixed site of `mixed-rollouts` has no policy | Accepted | With one, its agents of release 3 would get no build, and no selection of a whole mixed site would be checked. Two sites keep their limits. Stages at a joined site now have no schedule |
| 258629c1: an unsigned active image must not resolve by its digest | A changed expectation, which is the fix | A new test requires the start once it is signed, by all three forms of reference |
| 38c76325: the month's counter | Stricter | The former case is that of one wrong month. It has up to twelve, and compares every count |
| 38c76325: two tests of usage evict a month by uptime, or directly | As strict | A third month no longer evicts one. The test of the month's change fails if that change starts no archive |
| 0990611d: a revocation ends a standby stream | Stricter | It has two sites, and a new test has an expiry |
| a413a226: the pacing model can stop after a byte count | As strict | The former tests have no such count, so their draws and limits are the same |
| beda1753: the test of expired pins | As strict as before e540f9c | See the previous section |
| 04def80a: the known issue of a lost base became plain for 100 KB | As strict, by reading | The limit of bytes is the same. Another robot first pulls the build, so that the encoding cannot hide the fault. A base of 600 KB remains a known issue |
| The others | Renames, moved pages, shared helpers, or added assertions | Only read. The renames of the lineage model and the fleet schedule were compared word by word |

## A hung member's progress

`TestHungMemberLeavesClientsAndChecksToOthers` required at once that a hung member no longer counts as progressing. That failed when the other tests saturated the shared process, which extends the retention to 5 s by design.
It now waits that long. The review found this looser, so `TestOverdueProbeCountsAsProgressOnlyWithRecentlyAppliedEntries` checks the rule with injected times. The log also suggests that a saturated, hung node can readmit clients once.
