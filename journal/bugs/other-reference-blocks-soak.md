# Another reference's check blocked a soak

**Found by** an independent model's test of the uninterrupted soak.

**How it showed.** A canary followed a second reference whose check timed out. The application passed every check, but its stage never ended.

**Cause.** The repeated checks ran one at a time, so each timeout left a gap between the application's checks, and a gap restarts the soak.

**Failed fix.** Running the repeated checks of different references concurrently closed the gap, but a shared check collided with itself: see concurrent-checks-revert-good-build.
Tolerating the gap was rejected, because the image may have been down in it.

**Second failed fix.** Commit 3f78f370 let a soak's check overlap one that had outlasted twice its usual duration, and did not count the collision against the image.
It stalled the soak of healthy builds, and is reverted: see overlapped-check-blocks-healthy-soak.

**Still open.** A step of another reference, that is its hook or its first check, also suspends all repeated checks. One that is slow and recurs within each soak blocks the stage.
Steps share the update lock, the restart slot and the pending write, and the manual promises no check during a hook.

**Test.** `TestKnownIssueStepOfAnotherReferenceSuspendsTheRepeatedCheck`.
