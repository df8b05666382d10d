# One state machine for a site

The comparison of plans that this entry describes was later replaced by [inputs](plan-inputs.md).

Release 1 simulated only the election and the window. Plan choice, retries and waits were spread over goroutines of the updater, and the simulation
counted repeated bytes but not idle time. Reproductions on real processes then found stalls that 500,000 passing schedules had not:

| Fault | Release 1 |
|---|---|
| The leader loses the LAN, and then dies | The others waited for the holder timeout, because it had made itself the only holder |
| The leader loses the LAN, or is carried to another one | It kept the lease, and the rest of the site stalled |
| The leader and its holders are switched off together | The others downloaded nothing, not even bytes that had never been sent |
| The uplink fails | A healthy leader gave up the lease |
| The leader's uplink has a long queue | Its probe timed out, and the lease moved back and forth |
| A robot reboots while it waits for a holder | The timeout restarted |

Times below are from a machine with a load average of 60 to 150, and only show that a stall has gone.

## Decisions

[The site protocol](../docs/internals/site-protocol.md) states the rules. These were the choices:

| Question | Chosen | Rejected |
|---|---|---|
| Who leads a split site | The larger group | The side with the bytes, as before: one robot out of Wi-Fi range then stalls all others |
| What a successor without a holder may download | What the registry nodes have not sent. They log it in memory, and a takeover closes the logs | Nothing, as before. A metadata write per credit would also tell, but makes every download load etcd |
| A leader that cannot reach the registry | Keeps the lease until a follower shows that it can | Yielding at once: after an outage, the first request to arrive replaces a healthy leader |
| Where the time waited is kept | In the lease, as a duration | On the robot, whose clock and disk may be reset |

With these, a leader that loses the LAN lets the others finish in 30 s with 1.095 times the update's bytes, and the slow uplink has two lease changes.

A lone robot with its own modem first waited for the whole holder timeout. I looked for evidence of a separate uplink and found none that is reliable: carrier NAT
gives one uplink several addresses, and a short queue shows no shared delay. But a gap in Wi-Fi coverage also cuts the site's uplink, so a robot that reaches
the registry and no peer for 90 s now downloads for itself, unless it stores a plan. It was ready 95 s after the release, and its former peers after 31 s.
The cost: one robot that shares the uplink, and is cut off from its peers for 90 s to 5 minutes from before a release, repeats that update.

## What the simulation found

It now runs `site.Machine` and the registry's `lease.Record`, and checks idle time after every step as strictly as bytes.

- The registry counted the leader in the challenger's group, so a robot that had not yet heard of the leader could replace it.
- A tie-break by the bytes held moved the lease back and forth between equal groups. It now applies only to a leader that has requested nothing.
- A holder's lag in a finished download was not counted against the next one's window.
- Two plans each waited for the other's shared files, and the record of an abandoned download kept the window closed. Both were deadlocks.
- 4 of 10,000 schedules repeated 65 or 66 segments in two faults, where 64 are allowed. A successor repeated a window of one download while a
  returning holder lacked a window of another, or a plan ignored the files of one that an earlier leader had started. Three now pass. The fourth is the
  documented case of another repository's files on an unreachable robot, which the checker now excuses.
- My first fix for those made a plan wait for one that no leader had started, which idled the uplink in seed 5058.

The 10,000 schedules from seed 0 now pass.

A fault run with failing reads found what the simulation cannot: a leader whose disk accepts segments and does not return them downloaded them repeatedly.
Three such losses in 30 s now stall the robot, so it yields.

## Plans that ignore what the site holds

Fault runs in which a tag moved near the end of a download sent the whole update twice. The first guess was the plan that comes with a tag
notification, and it was wrong. The simulation had missed all four causes, because its plans have no recipe and no deltas.

| Cause | Rule now |
|---|---|
| Plans share the storage of identical bundles. A discarded plan of the next build had 73 KB that way, counted as started, and was resumed | An unrecorded plan is replaced if the site has gained an image since its request. A stored one is also replaced if it has at most 64 KiB, or ignores the latest version of its repository |
| A credit for the recipe made a plan recorded during its comparison, and a recorded plan is resumed without one | Only a compared plan is recorded |
| After reusing bundles of a cancelled build, the new plan named that build as a base only if samples at equal offsets matched | A build of the same repository is always named |
| The manifest and files of such a base did not outlast a restart, so the plan was dropped | Opening a plan restores them |

## Overlapping releases

Fault runs still exceeded the limit about once in 400 faults. Only one update in ten had a second release, and agents did not log their decisions. With a second
release in every update (`overlapping-releases`, `overlapping-damage`) and a log of the actions, half an hour of runs showed the first four causes below. Three needed no fault.

| Excess | Cause | Rule now |
|--:|---|---|
| 2.3 MB | The successor's plan arrived first and had nothing to be compared with. The predecessor's ignored it as dormant. A `wisp pull` then ran both | A plan is compared with every plan that appears until its first credit |
| 1.5, 1.7 MB | A partly downloaded file of the cancelled build was lost as a base. By the requests it was one file, whose samples the registry found unequal | A started file of nearly the same size is finished, if at most 4 MiB or half of it remain. If it is no base, that is wasted |
| 2.0 MB | The earlier build continued for other robots, and its successor was planned without three of its files | Such files are awaited while their download continues anyway |
| 6.8 MB | After a restart with corrupt segments, the bases could not be decoded again, and a nearly complete plan was dropped | The base plan is repaired first. A dropped plan yields its complete bundles |
| | A cancelled build's manifest was read page by page, and was no base beyond 64 pages | It comes as one diff |

Seeds 8501 and 8801 left no logs. Their descriptions resemble the second and fourth row, and passed once each afterwards.

## Schedules from new seeds

20 of 100,000 schedules failed. `TestSimulatedSchedulesThatHaveFailed` has one seed for each cause that was found and fixed. The worst was a
deadlock: a finished download whose record had been dropped counted against the window forever.

Of ten further seeds that failed, six had been fixed by other changes. The simulation then gained installation retries, concurrent pulls, slow planning and inline
plans, and about one schedule in 8,000 failed. Changes of the simulator give old seeds other schedules.

| Kind | Instances | Rule now |
|---|---|---|
| Several repeats each had a whole window | A holder's lag, a gap without a holder, the gap of a dormant download, and the first credits of unrecorded and inline plans | A gap is repeated only if all of these fit together |
| Bytes left the window early | Credits that failed on a full disk; a record without holders | Both pause or count |
| Two plans were never compared | One had only segments in flight, or was recorded but not stored by the leader, or was stored before its result arrived | Every recorded plan is compared by its ID, which replaced the copying of peers' plans |
| Waiting for segments that nobody had | Requested segments counted as sent; the leader had all sent ones without being a holder; a robot that was no holder returned with the recorded plan | Only the registry's log states what is sent |
| The lease moved needlessly | Followers whose confirmation was late did not count; a challenger's group shrank during its request | They count unless the challenger names them; that leader expects a challenge |
| A robot retried an installation after four minutes | Its backoff grew with every change of its sources | A change resets it |

Eight processes with `GOMAXPROCS=1 GOGC=800` run 64,000 schedules in about 4 minutes on 8 cores. One process had needed 6 to 9 minutes for 17,000.

## Review of the checker

An independent review compared two relaxations of the simulation's checker with the promise.

| Relaxation | Verdict |
|---|---|
| 1 MiB for each fault instead of 960 KiB | Justified. The promise has been 1 MiB without protocol overhead since release 1, and the other 64 KiB are the first credits of an unrecorded plan. The tests of one download and one fault still require 960 KiB |
| Another repository's files on an unreachable robot | The exception has been documented since release 1, but the checker was wider. It also excused a running download whose plan the leader's group stores, where only 64 KiB may be shared, and it judged reachability from the lease's leader instead of the receiver. Both are tightened |

## Size

I expected the redesign to shrink the code. It did not, because it came with concurrent downloads, the standing credit and shared decoding.
Lines without tests, including other work in the same packages:

| Package | Release 1 | First version | Now |
|---|---|---|---|
| `agent/site` | 1,285 | 3,275 | 3,841 |
| `agent/coordinator` | 1,052 | 1,337 | 1,409 |
| `agent/updater` | 2,079 | 2,154 | 2,179 |
| `agent/transfer` | 1,723 | 1,795 | 1,625 |
| `agent/peer` | 2,009 | 2,373 | 2,639 |
| `agent/decoding` | 0 | 460 | 958 |
| `registry/lease` | 698 | 1,193 | 1,230 |
| Total | 8,846 | 12,587 | 13,881 |

The retries of an installation have since moved into the machine, which saved no lines, and the rules for overlapping releases added some.
Still outside it are the choice between a plan and a peer's files, the abandonment of a plan, and the pacing of sessions and reports. The probe and the wait for
a challenge follow the measured path. The 6 s between the ranks of an election and the limits of backoffs are fixed.
