# A load asked only the leader for a pin

**Found by** an independent tester (a model), part: rollouts.

**How it showed.** A new robot of a pinned site loaded an archive away from the site's LAN, with a working uplink. It activated the archive's version.

**Cause.** [The check for a pin](archive-overrides-pin.md) went through the site's leader, once.

**Fix.** It asks the registry both directly and through the leader, repeatedly, and takes the first answer.

**Cost.** One more tag read for each load.

**Test.** `TestArchiveLoadAsksTheRegistryIfTheLeaderHasNoUplink`.
