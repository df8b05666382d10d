# A rollout at another site hid a failed robot

**Found by.** An independent model's test.

**How it showed.** A robot whose first image failed became `waiting`, and stopped checking, when a rollout began elsewhere while its window was closed.

**Cause.** Every new sequence of a failing version restarted its steps, which cleared the failure and needed the window.

**Fix.** Only a new `RetrySequence` does.

**Cost.** None.

**Test.** `TestOnlyARetryRestartsTheStepsOfAFailingImage`.
