# Several downloads on one uplink

Release 1 downloaded one manifest at a time, so that two images could not both transfer a file that they share. A small fix therefore waited for a whole
large update, a superseded build was downloaded to its end, and each of several tags paid its round trips in turn.

## Decisions

**Fewest remaining bytes first.** Equal shares would delay every update. The oldest download gets a quarter of the uplink, since strict priority starves it.
A small update behind a large one now takes 6 s on a loaded machine, also behind a buffering proxy.

**The registry compares plans.** Only it knows which files a bundle yields before the recipe arrives. The leader fetches the shared bundles, decodes them and
requests a new plan. Plans of at most 64 KiB skip the comparison, which would double their time.

**A switch of unknown cost happens once.** The size of a successor's plan is known only once the shared files are at the site. Switching every time would
never finish an update if builds arrive faster than the uplink carries them. The reproduction with a superseded build now downloads 6.7 MB.

My first version ignored that a cancelled update's files are also the best delta bases for its successor. Fault runs with retention showed single-transfer
violations, so the comparison now returns the bundles with similar files too, unless they cost more than the plan that they would shorten.

## The standing credit

After the notification, a small update took one round trip for its plan and another for its bytes. An idle leader now tells the registry its bases and reserves
64 KiB of its window, so both arrive with the notification. Bytes pushed outside the window would break the bound on what a leader's failure costs.

With 8 robots, no loss and a loaded machine, a 1 KB update took 1.4 s and a 45 KB one 3.0 s. 
## The scheduling targets

The first [measurement](../docs/benchmarks/sites.md#failures-and-scheduling-at-a-site) missed three of the four.

| Target | Attempt | Result |
|---|---|---|
| A superseded build wastes one window, 0.98 MB | As it was | 1.5 to 2.0 MB: credits continued while the successor was planned and compared, and then the window drained |
| | No credits during that time | 1.26 MB. Removed |
| | Cancelling the credits at the switch | 0.60 MB. The simulation then repeated the segments on the uplink when a returning robot still requested the build |
| | The registry confirms a withdrawal, and the leader stores what precedes that | 0.64 to 1.01 MB. Kept |
| A small update is 1 s later during a large one | As it was | 1.6 to 2.8 s later: the standing credit was withdrawn |
| | Sites with several tags keep it, at 7% of their window | 0.4 to 1.0 s. I attribute the rest to the notification sharing a connection with segments and their retransmissions |
| Four tags take 1.3 times as long as one | As it was, on a saturated machine | 1.4 to 3.3 |
| | One collection after the last of them, instead of one after each | 1.6 to 2.7 up to 5 KB: no measurable gain with images of 100 files. Kept, because a collection takes longer with large ones |

Four updates that fit the standing credit arrive in the same one-way trip. One takes only 0.5 s, so the target leaves 0.15 s for three more plans and
installations, which take about 0.1 s each, also on a disk in memory. Four of 40 KB need 0.5 s more of the link than one, so no design meets the ratio. They also exceed the standing credit, which costs round trips.
An update above 64 KiB waits for its comparison and its record, each a round trip behind the large download. Sending the comparison with the
notification would save one; that was not built.

## An estimate that dropped a base

Under load, `TestPinToABuildThatHasAPartlyDownloadedFileResumesIt` repeated 4.5 MB in 9 of 24 runs. The leader finishes a cancelled build's similar file only
if that costs less than the new plan, and it estimated the new plan from the mean size of its described bundles. On a busy node only a 64-byte bundle
was encoded by then. It now uses the plan's upper bound.
