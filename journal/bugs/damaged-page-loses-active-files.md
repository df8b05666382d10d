# A damaged page cost the active image its intact files

**Found by** an independent tester (a model), testing robots.

**Symptom.** The active image was not the ready one, and had one corrupt manifest page. `wisp prune` deleted all files that it shared with an older image.

**Cause.** Collection ignored an unreadable page of every image but the ready and pinned ones, and attributed the files below it to older images.

**Fix.** Collection stops, and names the version, if it cannot walk a ready, active, fallback or used image. The agent repairs all of those. A previous or adopted
image is not repaired from the registry, so stopping for it could last forever. While one is unreadable, older images are evicted, but their files stay
unless an update lacks the space.

**Cost.** Nothing is collected while such an image cannot be repaired, as without an uplink.

**Test.** `TestCollectionKeepsTheFilesBelowAnUnreadablePage`.
