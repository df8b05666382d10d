# Another reference's check blocked a soak

**Found by** an independent model's test of the uninterrupted soak.

**How it showed.** A canary followed a second reference whose check timed out. The application passed every check, but its stage never ended.

**Cause.** The repeated checks ran one at a time, so each timeout left a gap between the application's checks, and a gap restarts the soak.

**Failed fix.** Running the repeated checks of different references concurrently closed the gap, but a shared check collided with itself: see concurrent-checks-revert-good-build.
Tolerating the gap was rejected, because the image may have been down in it.

**Second failed fix.** Commit 3f78f370 let a soak's check overlap one that had outlasted twice its usual duration, and did not count the collision against the image.
It stalled the soak of healthy builds, and is reverted: see overlapped-check-blocks-healthy-soak.

**Fix.** A check that has failed after more than 2 s, and whose failure is stored, is postponed while another reference passes the checks of its soak, at most for all soaks of that rollout and one more.
Nothing overlaps, and no gap is tolerated. That covers the repeated first check of a failed first image too.

**Cost.** The recovery of that reference is reported so much later.

**Still open.** The hook of another reference, and the first check of its new version, suspend all repeated checks. A failing hook is not postponed, because its repetition may restore the application.
Steps share the update lock, the restart slot and the pending write, and the manual promises no check during a hook.

**Test.** `TestSlowCheckOfAFailedReferenceWaitsForTheSoak`, `TestKnownIssueStepOfAnotherReferenceSuspendsTheRepeatedCheck`.
