# A pinned site took a rollout's share and hid its failure

**Found by** an independent model's test.

**How it showed.** `--percent 50` counted a site that was pinned to the candidate, and selected no other. Its failure was shown, but paused nothing.

**Cause.** The share and the status went by version, and the limit by selection.

**Fix.** A pinned site is no part of the share. A failure of the candidate counts on a pinned robot too: see [stored failures](../stored-failures.md).

**Cost.** A rollout pauses at once if its version is already failing at a pinned site.

**Test.** `TestFailureOfAPinnedRobotCountsButItsSiteIsNoShareOfTheRollout`.
