# Activation windows and restart slots

## Problem

Six robots at two sites ran `on_activate` within 0.1 s of each other, at any time of day. The update lock ended with a reboot, and a robot that held it
counted as behind. The limit on concurrent restarts has to hold with a split LAN, a new leader and wrong clocks, and idle traffic must not grow.

## Who grants a slot

Only the last option was built; the others were rejected by argument.

| Option | For | Against |
|---|---|---|
| The leader, from memory | No uplink bytes; works in an outage | A successor must wait out every slot that it cannot know. A leader without a connection keeps its lease, so two can grant at once |
| A majority of the site's robots | Works in an outage | Needs durable votes and a membership protocol. A site whose robots work in shifts has no majority |
| The registry, through the leader | One conditional write decides, also for isolated robots | Two requests for each robot, and no restart in an outage |

A slot that never expires would also cover a robot that is suspended in its hook, but one robot that is switched off would stop a site with one slot until an operator acts.
So a slot lasts for the robot's own timeouts, and a hook begins only if it fits. The price is that a rollback after a reboot needs the registry.

## Other decisions

| Question | Options | Choice |
|---|---|---|
| When robots get the time | With the policy, and periodically; when a restart is due | When it is due, with a nonce. A relayed time has no known age, and a periodic one is idle traffic |
| A release that overtakes the policy on the LAN | Put the policy into each tag record; only its revision | The revision, and only at sites with a policy |
| Where the conditions are enforced | In the supervisor; in the store's guard | The guard, which takes a permit from the supervisor. `wisp pull` and `wisp lock` change the active image in other processes, and have none |
| The activation check during a rollback | Always; never | Not before the image has passed once, because the check may ask the application that has just failed. After a failure during a soak the robot may be moving, so it applies |
| Waiting for a slot | Poll; a long request; hints on the LAN | Hints. A waiting request is pinged every 2.5 s, and polls grow with the square of the robots |
| `--ignore-window` | A flag of one record; the rollback's sequence in all later ones | The sequence, because a robot may skip records |

## An agent of release 3 that joins later

It ignored the policy, and a command warned of that. The case is ordinary: a wiped robot starts its installed binary, which may be of release 3. The options were compared by argument.

| Option | Result |
|---|---|
| Refuse its enrollment | It never gets its new binary, and a robot that returns from a failed binary needs no enrollment |
| Hold the whole site's releases until it is upgraded | One robot blocks rollbacks, and it still activates the site's present version when it joins |
| Sign the records so that release 3 refuses them | It accepts those from before the policy. The registry cannot exempt the agent's tag, which release 3 does not report |
| **Refuse its lease, and hide the records on the LAN (chosen)** | Its peers know the agent's tag. Without such a peer it waits for an operator |

The fault schedules had a site at which such agents restarted beside the limit, and the checker exempted them. `mixed-restarts` now requires that they run no hook there, and the mixed site of `mixed-rollouts` has no policy.

## What was wrong at first

- A canary whose version was withdrawn during its failing check could neither finish that check nor leave before the next window. Such an image is now "on trial", and leaving it needs only a slot.
- A pause kept the candidate at sites whose robots only waited for it, so it would have started in the next window.
- The simulation first checked only the number of concurrent restarts, and passed without either of the registry's margins (the uptime's lag and the clock rate).
  It now also checks that no slot ends in the registry first. It fails for each of eight removed rules, those two included.
- A robot that was suspended in its hook finished it without a slot, because Go's timers and the hook's timeout do not count a suspension. The agent now polls the slot's end on the boot clock.
  A `timerfd` would fire up to 20 ms sooner, but no test can advance its clock. The hook gets no 12 s between SIGTERM and SIGKILL, because another robot may already have the slot.

## Cost

[Benchmarks](../docs/benchmarks/updates.md#activation-policies) has the bytes. A limit of 2 first added 10.9 kB to an update of 8 robots. A packet log showed why, and status reports were under 1 kB of it:

| Cause | Change |
|---|---|
| Each of 16 requests was a call, with its own packet of headers and two acknowledgments, and most had a follow-up ping of 400 bytes | The leader sends them in its session |
| A robot asked only after its predecessor's release had been answered | A robot announces its release first, and the leader holds that for the next request. 16 exchanges became 6 |
| All robots asked at once, because none had yet announced that it waits, and 6 were refused | A first attempt assumes that all robots with earlier names wait. They lose at most a second. Its gain was within the runs' variation |

The limit now adds 4.5 to 5.8 kB, or 0.65 kB for each robot. That is over 2% of any update below 260 kB. Half of it is the requests and their signed answers, 140 bytes each, and 1.3 kB are the packets of six exchanges.
Unsigned answers to releases would save 0.6 kB. Less needs slots that the leader hands on without the registry, which was rejected above.

## A run with real processes

Three nodes and six agents, two of them isolated on a second LAN, had wall clocks that jumped by 6 hours to 400 days. No hook ran outside the window. Inside it, with a limit of 2,
four minutes of releases (some failing), killed and paused agents and paused nodes caused 99 hooks, never more than two at once, and all robots reached the last version.
With one slot and `--hook-timeout 8s`, the next robot began 120 s after the holder was killed for good. The script is not part of the repository.
