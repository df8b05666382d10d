# Stages and soak

## Problem

The health check ended at its first success. When its condition became false on all three canaries of a trial, `rollout wait --active` still exited 0.
Promotion needed a CI job that ran for hours, and a failure said only `exit status 1`.

## What proves a soak

The options were compared by argument, not built.

| Option | Why not, or why |
|---|---|
| No failure was reported for the duration | Silence is also what a robot without a check, a lost uplink and an agent of release 3 produce |
| Robots report each passed check | Idle traffic would grow with the number of robots |
| The registry's timer alone, over stored reports | A report can be 6 minutes out of date. A restarted agent or a failure below `health_failures` is invisible |
| The robots' own healthy time alone | It ignores contact, and the registry would have to poll to learn when it is reached |
| **Both (chosen)** | The timer decides when to ask. One probe of each site then returns each robot's healthy time, which peers already publish on the LAN |

A robot's healthy time runs from one passed check to a later one, so the registry waits one check interval longer than the soak. The first design asked at the
end of the soak; nearly every first answer would have been short by part of an interval. After a refusal, the timer goes back by what was missing, or by the 6 minutes
in which a site may have been absent unnoticed. That also limits how often sites are asked.

The query is a field of the lease probe, because a leader of release 3 answers that. `--allow-unchecked` therefore still proves contact.
Healthy time is not stored on the robot. Summing it across restarts would let a build that reboots the robot every five minutes pass.

## The timer

The reserved design stored the cluster's uptime at the start of a soak in the tag. That has steps of 10 s, cannot stand still while a robot is offline, and rewrites the tag.
Instead each tag has a record with the elapsed time. Every node measures a step on its monotonic clock, between a read and a conditional write, so steps cannot overlap
and no node is elected. Eight concurrent controllers took no less than the soak, asked once and wrote the tag once. The record is written at most once a second, and every 10 s from a soak of 5 minutes.

The plan itself is in the tag's event, not in its `Rollout`, whose zero value is not stored: the reason for a rollback must outlast the rollout.

## Decisions

- **`percent=100` has no soak.** Some robot of a large fleet is always offline. The rollout would stay open for weeks, and a broken sensor would roll the fleet back.
- **Another last stage does not complete the rollout.** `--stage selector=region=eu` must not release to the world.
- **Checks repeat by default only during a soak.** Without `on_activate`, a check starts the image itself, which nobody has asked to happen every 10 s for good.
- **A soaking image does not become its own fallback,** so collection keeps the previous one. The signed record names the soaking version, and no clock of the robot ends that.
- **A robot without contact counts the soaks itself.** At first it soaked until it reconnected, and a broken sensor could revert it weeks after the rollout. Asking the registry before every
  return would strand a canary whose build has broken its network. So it asks only once its own healthy time, stored in 16 steps, covers all stages. The record grows by at most 7 bytes during a rollout.
- **A restore pauses the plan.** The backup may predate a rollback, and the plan would then release the withdrawn build to everyone.
- **Checks run in the supervisor's loop,** so they never overlap a hook. A check is cancelled when another version is selected.

## Fault runs

Six seeds ran three nodes and three sites of three robots, with the stages `robots-per-site=1`, `robots-per-site=2` and `percent=100`, and a soak of 12 s. Every few seconds a node was
killed or stopped, or an agent was killed, and any process's clock could jump by an hour or 30 days (5 to 8 faults a run). Each good build completed with one history entry for each stage. From the last
activation of a stage to the first of the next, 14.1 to 24.2 s passed. Each bad build ran on three robots and was rolled back. The script was not kept, and split no LAN.

## Found by the tests

- A stored refusal loses its wrapped cause. A failure that arrived while the sites were answering was taken for a refused stage, and paused a rollout that should have rolled back.
- With Compose, 7.5 s passed between a robot's failure and the rollback, because the agent published its images every 10 s. It now does so after each change by a check, and a run with a soak of 60 s and a failure after 20 s took 1.4 s.
