# A load activated a version that it knew to be withdrawn

**Found by** an independent tester (a model), part: rollouts.

**How it showed.** A version was saved as an archive and rolled back while a robot was off. A load with an uplink activated it.

**Cause.** [The check for a pin](archive-overrides-pin.md) discarded every record without an override.

**Fix.** It also keeps a record that withdraws the archive's sequence. Other later records are still discarded, so that a new robot can start the
archive's image.

**Cost.** See [unrelated-rollback-voids-archive](unrelated-rollback-voids-archive.md).

**Test.** `TestArchiveLoadAsksTheRegistryForARollback`.
