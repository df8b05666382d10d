# Fault runs of rollout control

## Problem

Selections, stages, restart slots and signatures had simulations and single-fault tests. No permanent run combined them with failing nodes and leaders.
The existing checkers could not: they assume one version for each site, and that a client makes every write of a tag.

## What the checkers trust

| Option | Why not, or why |
|---|---|
| `wisp fleet status` | It is the product's own account, and lags |
| Porcupine with a model of each robot's view | Stages advance with no request, so each advance would be an indeterminate write with no start |
| **The robots' hooks, and the tag's history (chosen)** | Hooks log the real time and their agent's process ID. The history orders the writes, so linearizability is one pass. The harness evaluates each selection itself, and the history must stay within that |

An advance has no exact time. Three clients read the tag about every 100 ms, and the checker takes the interval that favours the product. It can miss a soak that is short
by less than that interval, which is seconds while the registry has no quorum. It also accepts a robot's healthy time from an earlier stage, although the product forgets that when the agent restarts.

## Results

Sixteen runs of 40 to 330 s, on a machine with a load of 50 to 300 on 32 cores, found no violation. They had 1,868 faults, including 319 power losses, 70 advances of a stage and 756 restarts under a limit.

| Schedule | Seeds |
|---|---|
| `rollouts` | 11, 22, 62 |
| `mixed-rollouts` | 10, 12, 21, 30, 31, 41, 61. Up to 21, the mixed site had no restart limit |
| `restarts`, `mixed-restarts`, `stages` | 20, 40, 52 |
| `edge-rollouts` | 50, 51, 60 |

| Removed guard | Checker | Runs until its detection, in `rollouts` | In its present schedule |
|---|---|--:|--:|
| `robot-override` | `selected-robots` | 1 | 1 |
| `robots-per-site` | `selected-robots` | 3 | 2 |
| `robot-tag-read` | `robot-views` | 3 | 1 |
| `soak-time` | `soaked-stages` | 1 | 1 |
| `soak-answers` | `soaked-stages` | None in 4 | 1 |
| `stage-condition` | `soaked-stages` | 3 | 4, and 1 since the mutation repeats each advance |
| `restart-slots` | `restart-limit` | 3 | 1 |
| `publisher-signature` | `signed-images` | 1 | 1 |

## Wrong guesses

- **Denser faults test less.** With a node's fault every 2 s, a soak of 3 s once took 206 s, and three runs had 16 advances. With gaps of 10 s, one still took 95 s, and one ended 52 s after the last fault.
  That was taken for the price of the faults, but [most of it was the product's](#slow-soaks).
- **One schedule is not enough.** A run of 40 s has two releases, so `restarts` and `stages` each repeat one kind.
- **`monotonic-robots` failed at first,** because an export returns the active image, which a restart slot keeps behind the ready one. For robots with hooks, `selected-robots` checks the exports instead.

## Slow soaks

A build that logged each step of the controller ran `rollouts` for 6 minutes with faults up to 2 s apart (seed 102). A node that failed while it asked the sites left its mark in the soak's record, and the others
waited 25 s before they took over. They began that wait again after each error, and whenever a robot was not counted at its start or end. Three takeovers came after 44, 56 and 187 s, including outages: 287 of the 376 s of two stages.

The asking node now rewrites the record every second, and the others take over after 3 s without a write. Safety never depended on the wait, because a stage begins by a conditional write.
Removing the mark would let every node ask every site; asking the cluster whether the node is alive would miss one that has restarted.

| Same seed, one run each, load 60 to 90 on 32 cores | Stages in 6 minutes | Their durations, with the robots' updates |
|---|--:|---|
| Before | 2 | 77, 299 s |
| After | 7 | 6, 15, 19, 35, 46, 56, 70 s |

What remains is intended: a restarted agent must prove the whole soak again, and a silent site gets up to 20 s to answer.
Afterward all six schedules ran twice, for 3 and 2 minutes (seeds 201-206 and 301-306), with 869 faults and no violation. In the first six runs, 27 stages took 7 to 63 s.

## Not covered

Activation windows and checks, restores, the loss of a robot's disk, label edits during a rollout, nodes of release 3, and publisher keys under a leader of release 3.
Unsigned versions arrive only from the registry and from peers. A power loss in the lab keeps the boot ID, so no robot renews its slot after a reboot.
