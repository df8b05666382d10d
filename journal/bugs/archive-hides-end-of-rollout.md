# An archive hid the end of a rollout from a peer

**Found by** an independent tester (a model), part: rollouts.

**How it showed.** A robot was off during a rollback. Its peer then loaded an archive without an uplink, and the robot kept the withdrawn candidate.
This was a regression of [the fix for pins](direct-pull-unpins-site.md).

**Cause.** The archive's record replaced the one that named the site, and only the latter can end an override.

**Fix.** A record that does not name the site keeps the latest one that did. Both are stored and relayed.

**Cost.** An optional field in `state.json`. If an earlier binary drops it, a peer with an override waits for the registry.

**Test.** `TestArchiveDoesNotHideAnUnpinFromPeers`.
