# The holder invariant

Four of 100,000 new schedules repeated more than one window for each fault ([fault-runs.md](fault-runs.md)). Each earlier fix had
added a rule or a documented exception, and one rule was a 4 s grace period. The simulation checked only the total at the end, and
its lease writes took no time, whereas the agent never waited for them at all.

## Decision

Every holder in the registry's record has synced all requested bytes, except one window for the running download and one for each
interruption. `site.Window` states the three rules that give this, and both the agent and the simulation use that code. The 384 KiB
and 5 s limits now only select holders, so they are no longer exceptions to the promise.

| Option | Result |
|---|---|
| No download for 4 s after a grant | Not built: it depends on a clock and slows every takeover |
| Record old and new holders together | Not built: a successor that reaches only the old holder would still repeat the new one's bytes |
| Wait for the registry's confirmation before the first request | Not built: it adds a round trip to every takeover and download |
| **Allow one window before the confirmation; peers echo the epoch** | Chosen. It adds one LAN round trip, and only for a successor that is no holder |

Removing a holder in mid-download closes the window for a round trip, so a removed robot is not preferred for the next 16 MiB.
That cost was not measured.

The window used to wait for every peer, including those that sync once a second. It now waits for the recorded ones, normally the
leader and its three children. One random 8 MB file, three alternating runs of each build on three cores of a busy machine:

| Site (Mbps/RTT/loss) | Before (360db80) | After (5eeb873) |
|---|---|---|
| 12 robots, 5/800/0%, two sites | 23.7-26.4 s | 21.9-22.7 s |
| 3 robots, 3/600/1%, two sites | 27.6-30.8 s | 28.8-31.2 s |
| The same, leader killed | 35.7, 32.7, 34.6 s | 33.0, 33.2, 33.2 s |
| Killed without a TCP reset | 37.8, 36.4, 38.5 s | 40.1, 36.1, 36.8 s |
| Paused | 36.5, 36.3, 39.0 s | 37.2, 37.0, 37.4 s |

The extra payload of a fault was at most 927 KB in both builds.

## The simulation

The final check and the faults are unchanged. Robots now hold sets of segments instead of prefixes. As in the agent, a leader skips
segments that a visible peer has, and a robot publishes an image only once it is synced. The invariant is asserted after each step
and each lease write. Odd seeds add hung disks, slow peers, stale states, reordered segments and lease writes that take up to
16 s each way. None of these counts as a fault, so they may cost no byte.

| Failures | Seeds | Defect | Fix |
|---|---|---|---|
| 23 of 12,000, with two mistakes of the new checker and model | 211 | A new leader dropped a record whose five holders had not yet echoed its epoch | Any current robot with the image keeps the record |
| | 9509 | The first window's allowance also covered a new holder that already lagged | Its initial lag counts |
| | 2151 | A record was dropped because its holder lacked the plan, and the previous version's repository and platform with it | The record is kept |
| 5 of 120,000 | 106275 and four more | The invariant held, but one split moved the lease several times, because ranks came from an outdated record | A leader that is downloading keeps the lease |
| 3 of 120,000 | 346387 and two more | The previous version's record was taken to protect the new version's bytes | One window until the download has its own record |
| 1 of 80,000 | 538669 | A return to the older version dropped the newer one's record | Unfinished records are kept |

Removing one guard at a time at 467eaf3, in 2,000 schedules:

| Guard | Invariant fails | Final check fails |
|---|---|---|
| Waiting for the registry's confirmation | 945 | 15 |
| A new holder's lag must fit in the window | 66 | 0 |
| Copying a holder before replacing it | 11 | 0 |
| The epoch echo | 1 | 0 |
| Refusing the writes of an earlier session | 1 | 0 |
| Counting a new holder's initial lag | 0 | 0 |

Each guard also has a direct test.

Of 500,000 schedules from seed 5,000,000, seed 5382411 failed the invariant, though not the final check. The assertion was wrong:
it required a holder of the complete first version to have the second version's bytes. After that correction (7071fb7), the
mutations above failed the invariant 946, 66, 11, 1, 0 and 0 times. The trace does show a limit: if a leader returns to an older
version, a third version would not wait for the second one's holders.

**At 7071fb7, all 500,000 schedules from seed 6,000,000 pass.** At b6cd473, the `sites` schedule on real processes had no violation
in 263 faults and 194 updates (seeds from 770000).

## Review of commit 9eb0603

It stopped counting the leader's own lag beyond 384 KiB, in the agent and in the model. The simulation stayed as strict: its check
and faults were unchanged, and the model's leader could only request more. But no simulated disk could hang, so the commit's purpose
was untested. It also left that leader in the record as a holder, which weakened the promise. Now the leader is removed first
(`TestHungDiskLimitsTheWindowOnlyWhileItsRobotIsRecorded`).

## Found by reading the code

- The holder timeout could end while the holder kept asking for the lease from across a split, if the leader was idle or
  downloading another image. Probes now name the live holders.
- A search for files times out after 5 s, but an idle robot's failure is detected after 15 s, so a plan could omit its files. A plan
  now needs an answer from a holder of each base. A test on real processes passed without this change too, and was not kept.

## A wiped robot

A wiped robot has a new key, so it gets a new name and waited 5 minutes for the old one. Its host name cannot identify it, because
cloned robots share it. Enrollment now carries a digest of the factory MAC addresses (or the boot ID), the names and the data
directory's path, and the registry returns the other names with that digest. They are not revoked, so a wrong match costs only bytes.
