# A power loss restored the version name of an unsigned release for good

**Found by** an independent model's test.

**How it showed.** `localhost/wisp-versions/vision:sha256-HEX` returned after a power loss that followed a new publisher key, and started the unsigned member.

**Cause.** The importer removed the name without syncing the engine, and then durably dropped it from the only list by which it found names.

**Fix.** Every tag below `localhost/wisp-versions` belongs to the importer, with or without a record. Names are removed with a sync, and the engine is synced before one is forgotten.
An image first gets a holding tag, so that a container cannot keep the name. An unsigned release loses its version names before any import, not after all.

**Cost.** Up to two syncs of the engine's filesystem for each removed name. A user's own tag below that repository is removed.

**Test.** `TestVersionNameWithoutARecordIsRemoved`.
