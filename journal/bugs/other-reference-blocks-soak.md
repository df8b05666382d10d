# Another reference's check blocked a soak

**Found by** an independent model's test of the uninterrupted soak.

**How it showed.** A canary followed a second reference whose check timed out. The application passed every check, but its stage never ended.

**Cause.** The repeated checks ran one at a time, so each timeout left a gap between the application's checks, and a gap restarts the soak.

**Failed fix.** Running the repeated checks of different references concurrently closed the gap, but a shared check collided with itself: see concurrent-checks-revert-good-build.
Tolerating the gap was rejected, because the image may have been down in it.

**Fix.** A check whose failure can reject nothing, that is a repeated one outside a soak or that of an image which has already failed without a fallback, may be overlapped.
Once it has taken twice its usual duration and a second, the due checks of passing soaks run beside it. A pass counts. A failure restarts the soak and ends the overlap, but does not count
against the image. So a collision reverts neither build. Overlapping every check that outlasts its usual duration was rejected, because the slow one could then fail by the collision.

**Cost.** A collision can prolong the reported failure of the slow check. Two checks that need one device still block the soak.

**Still open.** Another reference's hook, and the checks that can reject its image, still suspend all repeated checks. One that is slow and recurs within each soak blocks the stage.
The manual promises no check during a hook, which holds the update lock.

**Test.** `TestSoakContinuesDuringTheSlowCheckOfAFailingReference`, `TestKnownIssueStepOfAnotherReferenceSuspendsTheRepeatedCheck`.
