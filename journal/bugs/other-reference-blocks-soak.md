# Another reference's check blocked a soak

**Found by** an independent model's test of the uninterrupted soak.

**How it showed.** A canary followed a second reference whose check timed out. The application passed every check, but its stage never ended.

**Cause.** The repeated checks ran one at a time, so each timeout left a gap between the application's checks, and a gap restarts the soak.

**Fix.** The repeated checks of different references run concurrently, and a passing one is repeated while another hangs. Results are still recorded by the supervisor's goroutine,
and no check overlaps a hook. Each reference extends a round only once; otherwise two overlapping checks could delay the steps forever.
Tolerating the gap was rejected, because the image may have been down in it.

**Still open.** A step of another reference, that is its hook or its first check, still suspends all repeated checks. One that is slow and recurs within each soak blocks the stage.
Steps share the update lock, the restart slot and the pending write, and the manual promises no check during a hook.

**Cost.** A `health_check` that several references share must tolerate concurrent runs.

**Test.** `TestHungCheckDoesNotDelayThatOfAnotherReference` and `TestKnownIssueStepOfAnotherReferenceSuspendsTheRepeatedCheck`.
