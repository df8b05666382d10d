# An upgrade collected pinned blobs

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** A collection by a node of release 1 deleted the blobs of an OCI push to an upgraded node.

**Cause.** The pin's time had moved to another field, so each release took the other's pins for expired.

**Fix.** A pin has both fields. One without the uptime counts as held, and a collection gives it the current uptime, so no wall clock ends
it.

**Cost.** An abandoned pin of release 1 lasts 24 hours from the first collection.

**Test.** `TestPinsHoldWhileReleasesDiffer`.
