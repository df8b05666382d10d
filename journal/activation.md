# Activation as a state machine

## Problem

Activation derived its next step from five version fields (`Healthy`, `FailedVersion`, `AppliedVersion` and others). Five faults
came from combinations that nobody had listed. A hook that rebooted the robot ran 20 times, because the attempt limit applied only to
unchecked images and a failure left the hook unapplied. A failed rollback hook counted as applied. A first image that had failed once
was no rollback target. Every step first replaced `state.json`, which a full disk refused.

## Decision

The active image has one explicit phase (applying, checking, healthy, halted) and an activation number. The transitions are functions
without I/O. A step is recorded before it begins and after it ends, and its result applies only if number and phase still match, so
a result cannot attach to a later activation of the same version. `TestFaultAtEveryWrite` crashes before and after each write and fails
each write, for each failing hook, and requires after every step that a healthy status matches the running application.

| Question | Options | Choice |
|---|---|---|
| The image that a rollback selected fails too | Return to the rejected one; give up; repeat | Repeat with a growing delay and report it. Alternating would restart the application forever |
| It reboots the robot | Repeat; stop | Stop after three. With both images faulty the robot reboots 6 times |
| The result cannot be written | Run the step again; keep the result | Keep it in memory. A repeated hook restarts a working application |
| A rejected version gets a higher sequence | Retry it; ignore it | Ignore it. The first draft retried, but pinning any other site raises the sequence for all |

## The update lock

`wisp lock` passed its descriptor to the command, so that the lock survived a kill of `wisp lock`. A daemon of the command then held
it for good. An explicit unlock at exit fixes only the case without a kill. A shell as intermediate holder does not forward signals.
A second process now holds the lock and waits on a pidfd of the command.

## Installing the package from a hook

`postinst` restarted the agent's unit, which killed the hook and `dpkg` in it. A signal that asks for a later restart would not work
with the agent of release 1, from which fleets upgrade. A transient unit that runs the restart under `wisp lock` works with both,
because that lock waits for the hook. The hook's result is therefore stored before the lock is released.
