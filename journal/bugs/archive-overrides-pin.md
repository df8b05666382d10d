# An archive updated a pinned site

**Found by** an independent tester (a model), part: robots.

**How it showed.** A wiped robot of a pinned site loaded an archive of the tag while its peer was off. The peer, which had the pin, then activated that version.

**Cause.** That of [the direct pull](direct-pull-unpins-site.md). The load also took the lack of a record for the lack of a pin, even with an uplink.

**Fix.** Peers with the pin refuse the archive's record, as described there. Before a load moves a tag, it asks the registry for an override.

A robot that has never seen the pin, and reaches neither the registry nor a peer that has, still accepts the archive until it reads the tag. That
cannot be fixed: it has the same inputs as a robot of a site without a pin, which must accept the archive offline.

**Cost.** Without an uplink, a load that moves a tag takes up to 10 s longer.

**Tests.** `TestArchiveOnWipedRobotDoesNotUnpinItsPeers`, `TestArchiveLoadAsksTheRegistryForAPin`.
