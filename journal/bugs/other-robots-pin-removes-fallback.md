# Another robot's pin left a moved robot without a fallback

**Found by.** An independent model's test.

**How it showed.** One robot of a site was pinned. Another ran the tag's own versions, moved, and then stayed on a failed image.

**Cause.** The [fix for moved canaries](moved-canary-starts-rolled-back-version.md) took every record with a site for an override, but a pin of any robot sets that.

**Fix.** Such a record now states whether its version is the tag's own.

**Cost.** Three bytes in that record. A record that a node of release 3 or 4 has signed lacks the field, and still counts as an override.

**Test.** `TestPinOfAnotherRobotLeavesAMovedRobotItsFallback`, and a condition in the rollouts' model of robots.
