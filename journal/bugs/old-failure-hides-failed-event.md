# An old failure hid the event of a new one

**Found by** an independent model's test.

**How it showed.** A robot had failed on the tag's version. A new rollout announced that failure again, and not that of its canary.

**Cause.** An event was sent when the number of failed robots, over all versions, exceeded that of the previous event.

**Fix.** Each of the [stored failures](../stored-failures.md) is marked once an event has counted it. An event covers one version, and names it.

**Cost.** A second write for each failure. Failures that are current at the upgrade are announced once more.

**Test.** `TestFirstFailureOfEachVersionIsAnnouncedOnceAndDeletedWithItsVersion`.
