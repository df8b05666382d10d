# Plans take their inputs from other plans

## Problem

Received bytes belonged to a plan, and plans divide files at different offsets. So the leader compared plans in pairs, finished the started files of one plan, decoded them,
and planned again. A plan could be dormant, deferred, provisional, limited, extended, suspended or queued, and 45 bugs came from those states. What was left:

| Case | Cost |
|---|---|
| A build is cancelled within a bundle, and the next drops the files after it | The start of that bundle again, up to 8 MiB |
| Three or more builds overlap | 2.2 to 5.2 MB on real processes; 3 of 12,000 simulated workloads above the checker's limit |
| An unsent file shares a bundle with a file of another download | It waited for an absent holder |

## Options

| Option | Result |
|---|---|
| One plan at a time, from all received files, at offsets that depend only on the file | An earlier prototype: 1.015 times the bytes, and 62 of 2,000 workloads above the limit. Not completed, for the reasons below |
| Fixed offsets, with flushes at file boundaries and their offsets in the descriptor | Not built. A bundle is also named by its effort, its bases and the variant that a site got, so equal offsets do not give equal bundles. It does nothing for an edited copy, and each flush costs every update bytes |
| The site decodes first, and names its prefixes in the request | Not built. Every switch would drain, copy and decode before it can plan, and the bytes of an absent holder or of a running plan cannot be decoded yet |
| **The request names segments, and the registry works out what they yield** | Chosen. It was built in 6d5bd68c, whose parent has the former engine |

The registry has the bundle and its bases, so it can decode the same truncated bytes as the site, and note the output at each segment. That gives every codec file boundaries
without a format change, also for the bundles that release 3 has cached. A received prefix becomes an object, and the next plan copies it or aligns an edited copy with it.
Offsets then no longer matter, so the division of files is unchanged, and so is every plan without claims.

A claim also covers what is withheld or only scheduled. One rule then replaces prerequisites, limited plans and extensions: a plan gets credits if it was computed against all claims.
Several plans still run at once, so a small update overtakes a large one, and the oldest keeps its quarter of the uplink, without a new plan at each switch.

Two details avoid a negotiation. A plan's inputs are an ordinary base manifest, which the leader stages, so followers of release 3 decode it. And a node of release 3 gives no verdict
in a review, so its site keeps its plan.

## What it costs

- The leader has 130 lines fewer, not the 1,000 that I expected: about 1,000 lines of comparison went, and claims, admission and records of replaced plans came.
  The registry and the recipes gained 1,300 lines, and `plan/compare` stays for release 3.
- A plan with inputs is computed for one site, and so are its first bundles. The windows after a prefix depend only on the file, so sites share those. The load of many such sites was not measured.
- An input adds 40 bytes to the plan. Before, the whole manifest of a cancelled build crossed as a diff.
- The tail of a bundle that decodes to nothing crosses again, up to 64 KiB. A longer one is finished.
- A claim is useless once the registry has expired its plan.
- A replaced plan cannot yield a delta whose base is lost, nor the later deltas of its bundle.

Bundle bytes for a file after two builds were cancelled within it, from `TestCancelledBuildsCostNoMoreThanTheLastOneAlone`:

| File | Without the cancelled builds | With them |
|---|--:|--:|
| Incompressible, equal | 1,500,012 | 1,500,025 |
| Incompressible, edited in each build | 1,500,024 | 1,502,115 |
| Text, the two cases | 363,901 and 363,927 | 381,527 and 391,563 |
| A delta below 1 MiB, before other files | 900,006 | 917,504 |
| A grown file, edited in each build | 800,034 | 865,635 |

On real processes, four builds in two repositories with edited copies of two files of 3 MiB, two of them cancelled, cost 6.37 MB for 6.29 MB of content.

## What the simulations found

The checkers and their limits are unchanged. The simulated registries now model claims, so old seeds have other schedules. The first version failed 18 of 12,000 workloads of plain use,
six times as many as the former engine, and 1 of 12,000 schedules with faults.

| Cause | Rule now |
|---|---|
| Two downloads needed files of a stopped plan. Each review saw the other's demand as free, so both kept whole bundles for a few files | The inputs of a plan whose source has stopped are no claim until its review has ended. Nor are demands on the reviewed plan itself |
| A cancelled download was discarded before it released its demands | Every end of an admission releases them |
| A follower had files of an image that only its absent leader had finished, and had deleted the plan that named them | It keeps such a plan while it may have files outside its images |
| A received delta made the site download its unreceived base, which another plan was sending | A delta counts only if its whole-file inputs are claimed |
| Identical bundles share storage, so a plan seemed to have the end of a file, and its gap was filled | The claim with the most bytes wins, less its gaps |
| The exception for such bundles also hid a second demand for them | It applies only to received segments |
| A successor's started plan was admitted at the switch, without a review | It passes the same admission |
| A plan without segments was discarded, although a replaced plan had received a delta against one of its files. The site then found its chain of inputs lost one at a time, and dropped all claims | A plan stays while a stored plan depends on it |
| A slow leader yielded just as a cut-off robot first challenged, so the lease moved twice. The former engine fails that seed too | A departure postpones the yield |

The last three were about 1 in 30,000 each.

Then each simulation ran 100,000 new schedules from seed 600000. **Both missed the target of no violation.**

| Simulation | This engine | The former engine |
|---|---|---|
| Plain use | 4 of 100,000, with 37 to 221 segments repeated or not needed | 3 of 12,000 |
| Faults | 4 of 100,000, with 34 to 98 repeated segments after 1 to 3 interruptions | 1 of 51,000: an uplink that was idle for 20 s. None repeated too much |

So plain use appears to fail less often than before, and faults may repeat segments more often. The counts are small, and the simulated registries differ.
[The rare schedules](#the-rare-schedules) has their causes.

The overlapping schedules with real processes ran 87 faults from seed 441000, without a violation of Single transfer. `overlapping-damage` with seed 441001 failed `contained-damage` twice, with 23.2 and 28.2 s
for a limit of 20, at a load average of 260 on 32 cores. That resembles the [delay on saturated processors](fault-runs.md#overlapping-schedules-on-saturated-processors), but the seed was not run on an idle machine.

Real processes found what the models lack: a resumed plan downloaded a deleted source again although its files were stored, the space estimate counted files that the robot had, a review kept
a plan although an adopted image had one of its files, and the rest of a large executable gave an empty bundle.

## The rare schedules

The eight violations had four causes. Three were fixed first, each with a test in `sources_test.go` that needs no seed and fails without the fix.

| Seeds | Cause | Rule now |
|---|---|---|
| Faults: 649226, 655510, 660719, 666472 | A plan took inputs from a source, whose image was then finished on one robot, which left. The record of a finished download names no plan, so the successor took its outdated copy of the source for all that had been sent, and downloaded the rest again | The missing segments of such a source are withheld, with the holder timeout of the finished record. A repair does not wait |
| 690919 | A plan with only inputs counted as small. When its image appeared, with bases for 189 segments of a running plan, nothing was reviewed | A plan with inputs may yield bases |
| 687338 | A cancelled plan without segments was deleted while a running request claimed it. The new plan had deltas against files that never arrived, others took those as inputs, and the site found the loss one plan at a time | A plan stays while a running request claims it |
| 630434, 681558 | A robot has copied a file from an image of another repository or platform, for an unfinished update or as a base. Once the only robot with that image has left, no manifest names the file | [Partial images](#partial-images) |

All four violations with faults were thus a defect of this engine, as suspected: it is in the sources, which are new. It was also worse than the counts suggested. The checker stops at its
limit, and the successor was repeating all that it lacked of the source's files.

The other fix for that cause was to treat the inputs as lost. The next plan then waits for the finished record, but so do the segments that have never been sent. It was not built.
My first version copied the start of the holder timeout when the source was added. That was lost, because the source has no record yet, so the two waits could add up. It is now copied with the record.

**The fourth cause** stayed open at first. The former engine had that gap too. The request would have to name the bases of the robot's stored plans, with the files
that the site lacks of them. Seed 630434 passes since the fixes only because an earlier event changed its schedule, so the test now states the events, and has four seeds too.

Seed 701481 was a defect of the simulated robot. If a tag returned to a manifest that another tag had requested, it kept publishing the cancelled successor, which the leader downloaded.
The updater withdraws it first, and the model now does too. No checker, limit or workload has changed.

After the fixes, from seed 800000:

| Simulation | Violations |
|---|---|
| Faults | 0 of 41,000. The former rate predicts 1.6, so this count alone proves little |
| Plain use | **2 of 31,000** (801402 and 811163). Both fail without the fixes too, and their traces show a base that the leader had copied, which is the fourth cause |

An earlier run of a few thousand workloads from seed 700000, which was stopped, found 701481 and 702685. Plain use thus still misses the target, at no measurably lower rate.
The overlapping schedules with real processes were not run again.

A review of the replaced tests found one that no longer tested its subject: its recipe got no credit, so it passed without the rule that a pending plan has no record. Four cases had lost their test when their
decision moved to the registry or changed: the stopped plan with most of a file, a file that has not begun, a copy with many insertions, and a started plan beside an image with one of its files. All have tests again, which passed at once.

## Partial images

A robot copies files from a peer's image, and only that image's manifest names them. The options for naming them after that peer has left:

| Option | Result |
|---|---|
| Infer them from the bases of stored plans | Not built. A cancelled plan without segments is deleted, a file can be copied without any plan, and followers' plans do not show their bases to the leader |
| Name each copied file in the request | Not built. The registry selects bases by manifest and path, so it would need another search |
| **The robot publishes the manifests from which it has copied** | Chosen. A request can already name a base with lost files, as for a damaged image, so the registry is unchanged and one of release 3 serves it |

The robot keeps the manifest's pages for as long as the files: staged during the update, and committed with them if it fails. So "the root page is here" is the whole lifetime of an entry,
and the search never downloads such a manifest, which can be larger than the files that it would save. While any robot holds the image, nothing changes.

Uplink bytes for an edited copy of a 3 MiB file on real processes, from `partial_images_test.go`:

| The update that copied the file | Before | After |
|---|--:|--:|
| Was cancelled, and the agent restarted | 3,170,189 | 4,923 |
| Still runs, and needs 16,777,216 bytes itself | 20,048,203 | 16,887,222 |

The cost: while a site has a partial image that no robot holds, each update needs a search and two plans, as at a site with unreferenced content.

My first model of the robot marked its target as partial whenever it copied a file that a peer had just decoded. Real robots do not, and the extra searches could have hidden
violations, so the 77,000 workloads that ran with it do not count. They still found two more causes, and later campaigns found three. Each has a test without a seed in `releases_test.go` or `sources_test.go`.

| Seed | Cause | Rule now |
|---|---|---|
| 1116538, 160 segments | Two downloads took inputs from a replaced plan. A third delivered bases for those files, and each review again saw the other's demand as free. The rule against that applied only when the source stopped | It applies to every review against new content |
| 1239314, 40 segments | Concurrent updates had different revisions of many small files. When the first finished, the other kept requesting whole files during its review | That review pauses the plan for up to 2 s, which the credits in flight cover on a slow uplink |
| 1311983, 62 segments | A plan that never ran shared bundles with one that did, and became the source of a file's start. Only the leader stored it, so its successor lost the received rest of that file too | Such a plan is no claim |
| 1400111, 235 segments | That fix itself. The registry takes a source without a claim for decoded, and only a peer stored the plan that depended on it. I first blamed the registry's estimate of gaps, and changed it to no effect | While the leader does not store some claimed plan, it also sends the empty claims |
| Faults: 1523683, 1 segment, also before these changes | A leader with a full disk asked for a small plan with its parts, gave the download up, and asked again | It asks for no parts |

After the last fix, 77,500 workloads of plain use and 28,000 schedules with faults ran from seed 1600000, without a violation. That is fewer than the target of 100,000 each.
The earlier campaigns found a new cause in about every 40,000 workloads, so further ones are likely to remain. The overlapping schedules with real processes ran 96 faults from seed 551000, without a violation.

## Unfinished downloads as a cache

One function deletes plans for every cause, in the order of a counter. Their age is the agent's uptime. I kept the distinction between abandoned and paused downloads for the disk budget,
although it has caused five bugs: without it, a budget either deletes a paused download, which Single transfer forbids, or never frees an abandoned one.
