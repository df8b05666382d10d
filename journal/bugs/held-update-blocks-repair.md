# A waiting update blocked the repair of the active image

**Found by** an independent tester (a model), testing sites.

**Symptom.** While an update was paused, slow or short of space, a damaged active image could not start, although a peer had the file.

**Cause.** To spare the uplink, the agent began no repair while it requested any image.

**Fix.** A separate loop repairs needed images from peers during such requests, including those of a repair that waits for the uplink. Updates postpone a repair from the registry by at most a minute.

**Cost.** If no peer has a damaged file and an update takes longer, the file crosses the uplink although that update may replace it.

**Tests.** `TestWaitingUpdateDoesNotDelayARepairFromPeers`, `TestUpdatesDelayARepairFromTheRegistryByAtMostOneMinute`.
